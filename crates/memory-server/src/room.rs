//! How much more memory this process can take before the kernel kills or throttles something.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use bytesize::ByteSize;
use procfs::process::Process;
use procfs::{Current, Meminfo};

/// What the files of one version of cgroups are called.
struct Names {
    limits: &'static [&'static str],
    usage: &'static str,
    /// The fields of `memory.stat` that count the page cache, which the kernel frees on demand.
    cache: [&'static str; 2],
}

const VERSION_1: Names = Names {
    limits: &["memory.limit_in_bytes"],
    usage: "memory.usage_in_bytes",
    cache: ["total_active_file", "total_inactive_file"],
};
const VERSION_2: Names = Names {
    limits: &["memory.max", "memory.high"],
    usage: "memory.current",
    cache: ["active_file", "inactive_file"],
};

/// The memory that is left under one limit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Room {
    pub bytes: u64,
    /// The cgroup that has the limit, unless the limit is the host's memory.
    cgroup: Option<PathBuf>,
}

impl fmt::Display for Room {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.cgroup {
            Some(path) => write!(f, "the cgroup {}", path.display())?,
            None => f.write_str("this host")?,
        }
        write!(f, " has {} available", ByteSize(self.bytes))
    }
}

/// The limits on this process's memory: the host's, its cgroup's, and those of the cgroups above.
pub struct Limits(Vec<(PathBuf, &'static Names)>);

impl Limits {
    /// A limit that this process is not allowed to see is left out.
    pub fn find() -> Self {
        Self(cgroups().unwrap_or_default())
    }

    /// What the tightest limit leaves now, if any can be read.
    pub fn room(&self) -> Option<Room> {
        let host = Meminfo::current().ok().and_then(|memory| memory.mem_available);
        let cgroups = self.0.iter().filter_map(|(path, names)| {
            Some(Room { bytes: left_in(path, names)?, cgroup: Some(path.clone()) })
        });
        cgroups.chain(host.map(|bytes| Room { bytes, cgroup: None })).min_by_key(|room| room.bytes)
    }
}

fn cgroups() -> procfs::ProcResult<Vec<(PathBuf, &'static Names)>> {
    let process = Process::myself()?;
    let (memberships, mut found) = (process.cgroups()?.0, Vec::new());
    for mount in process.mountinfo()? {
        let (names, controller) = match mount.fs_type.as_str() {
            "cgroup" if mount.super_options.contains_key("memory") => (&VERSION_1, Some("memory")),
            "cgroup2" => (&VERSION_2, None),
            _ => continue,
        };
        let own = memberships.iter().find(|it| match controller {
            Some(name) => it.controllers.iter().any(|each| each == name),
            None => it.hierarchy == 0,
        });
        if let Some(Ok(own)) = own.map(|it| Path::new(&it.pathname).strip_prefix(&mount.root)) {
            found.extend(own.ancestors().map(|each| (mount.mount_point.join(each), names)));
        }
    }
    Ok(found)
}

/// Nothing if the cgroup has no limit, which it shows as the word `max` or by having no such file.
fn left_in(cgroup: &Path, names: &Names) -> Option<u64> {
    let read = |name: &str| fs::read_to_string(cgroup.join(name)).ok();
    let number = |name: &str| read(name)?.trim().parse::<u64>().ok();
    let limit = names.limits.iter().filter_map(|name| number(name)).min()?;
    let stat = read("memory.stat")?;
    let fields = stat.lines().filter_map(|line| line.split_once(' '));
    let cache = fields.filter(|(name, _)| names.cache.contains(name));
    let cache: u64 = cache.filter_map(|(_, bytes)| bytes.parse::<u64>().ok()).sum();
    Some(limit.saturating_sub(number(names.usage)?.saturating_sub(cache)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(names: &'static Names, cgroups: &[&[(&str, &str)]]) -> (Option<usize>, u64) {
        let folders = Vec::from_iter(cgroups.iter().map(|files| {
            let folder = tempfile::tempdir().unwrap();
            for (name, text) in *files {
                fs::write(folder.path().join(name), format!("{text}\n")).unwrap();
            }
            folder
        }));
        let limits = Limits(folders.iter().map(|it| (it.path().to_owned(), names)).collect());
        let Room { bytes, cgroup } = limits.room().unwrap();
        (folders.iter().position(|it| Some(it.path()) == cgroup.as_deref()), bytes)
    }

    #[test]
    fn the_tightest_cgroup_counts_and_its_page_cache_is_available() {
        let stat = ("memory.stat", "anon 500\nfile 400\nactive_file 100\ninactive_file 200");
        let cgroup = |max, high| {
            [("memory.max", max), ("memory.high", high), ("memory.current", "900"), stat]
        };
        let unlimited = cgroup("max", "max");
        assert_eq!(room(&VERSION_2, &[&unlimited, &[]]).0, None);
        assert_eq!(room(&VERSION_2, &[&unlimited, &cgroup("1000", "max")]), (Some(1), 400));
        let both = [&cgroup("2000", "700")[..], &cgroup("1000", "max")];
        assert_eq!(room(&VERSION_2, &both), (Some(0), 100));

        let first = [
            ("memory.limit_in_bytes", "1000"),
            ("memory.usage_in_bytes", "900"),
            ("memory.stat", "inactive_file 1\ntotal_inactive_file 200"),
        ];
        assert_eq!(room(&VERSION_1, &[&first]), (Some(0), 300));
    }

    #[test]
    fn this_process_is_listed_in_the_first_cgroup_that_is_found() {
        let pid = std::process::id().to_string();
        for (path, _) in Limits::find().0.iter().take(1) {
            let members = fs::read_to_string(path.join("cgroup.procs")).unwrap();
            assert!(members.lines().any(|line| line == pid), "{path:?}");
        }
    }
}
