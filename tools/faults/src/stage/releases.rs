//! Runs each process with this release or the next.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::{Harm, Id, PATIENCE, Stage, name};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Release {
    This,
    Next,
}

/// Every process starts from one link, which is pointed at its release just before. So the admin commands that
/// watch the cluster are of both releases too.
pub struct Releases {
    pub link: PathBuf,
    programs: [PathBuf; 2],
    upgraded: Vec<Id>,
}

impl Releases {
    pub fn new(program: &Path, dir: &Path) -> Result<Self> {
        let next = program.with_file_name("hotshard-next");
        ensure!(next.is_file(), "{next:?} is missing; build it with packaging/next-release/build");
        let programs = [program.canonicalize()?, next.canonicalize()?];
        let releases = Self { link: dir.join("hotshard"), programs, upgraded: Vec::new() };
        releases.point_at(Release::This).map(|()| releases)
    }

    fn point_at(&self, release: Release) -> Result<()> {
        let draft = self.link.with_extension("new");
        symlink(&self.programs[release as usize], &draft)?;
        Ok(fs::rename(draft, &self.link)?)
    }

    pub fn prepare(&self, id: Id) -> Result<()> {
        self.point_at(if self.upgraded.contains(&id) { Release::Next } else { Release::This })
    }
}

impl Stage {
    fn releases(&mut self) -> Result<&mut Releases> {
        self.releases.as_mut().context("that takes `upgrades = true`")
    }

    /// The process runs this release from its next start on.
    pub fn install(&mut self, id: Id, release: Release) -> Result<()> {
        let upgraded = &mut self.releases()?.upgraded;
        upgraded.retain(|it| *it != id);
        upgraded.extend((release == Release::Next).then_some(id));
        Ok(())
    }

    /// Runs the next release's `upgrade --finalize`, which must work exactly if every process has that release.
    pub fn finalize(&mut self, works: bool) -> Result<()> {
        self.releases()?.point_at(Release::Next)?;
        let (line, before) = (self.cluster.admin_command("upgrade"), self.cluster.status()?);
        let wait = if works { "--wait=10" } else { "--wait=0" };
        let output = Command::new(&line[0]).args(&line[1..]).args(["--finalize", wait]).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let has_risen = self.cluster.status()?["cluster_version"] != before["cluster_version"];
        ensure!(output.status.success() == works && has_risen == works, "finalizing said: {said}");
        let behind = self.all.len() - self.releases()?.upgraded.len();
        ensure!(said.matches(" runs release ").count() == behind, "{behind} are behind: {said}");
        Ok(())
    }

    /// Starts a terminated process with the old release, until it has said why it takes no part.
    pub fn be_refused(&mut self, id: Id) -> Result<()> {
        self.install(id, Release::This)?;
        self.mend()?;
        let (log, start) = (self.cluster.process(id.0, id.1).log.clone(), Instant::now());
        while !fs::read_to_string(&log)?.contains("start release") {
            ensure!(start.elapsed() < PATIENCE, "{} was not refused; see {log:?}", name(id));
            sleep(Duration::from_millis(20));
        }
        sleep(Duration::from_millis(500));
        let address = self.cluster.process(id.0, id.1).address.to_string();
        let members = self.cluster.status()?["node_list"].to_string();
        ensure!(!members.contains(&address), "{} has joined all the same", name(id));
        let said = fs::read_to_string(&log)?;
        let since = said.split_once("start release").unwrap_or_default().1;
        ensure!(!since.contains("makes no sense"), "{} buries its reason; see {log:?}", name(id));
        self.harm(&[id], Harm::Killed)?;
        self.install(id, Release::Next)
    }
}
