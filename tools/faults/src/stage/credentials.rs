//! Changes the cluster's secret, the admin secret and the Redis password, by the steps that the docs give.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hotshard_cluster::{Cluster, Process, Signal, http_get};

use super::PATIENCE;

pub const FIRST_PASSWORD: &str = "the-first-password";

pub fn users_file(dir: &Path) -> PathBuf {
    dir.join("users.acl")
}

pub fn write_users(dir: &Path, passwords: &[&str]) -> Result<()> {
    let rules = String::from_iter(passwords.iter().map(|it| format!(" >{it}")));
    Ok(fs::write(users_file(dir), format!("user default on{rules} ~* +@all\n"))?)
}

/// `move_clients` is called while both passwords are accepted.
pub fn rotate(cluster: &mut Cluster, password: &str, move_clients: impl Fn(&str)) -> Result<()> {
    let manifest = cluster.manifest();
    let files = manifest.secret_file.clone().zip(manifest.admin_secret_file.clone());
    let files: [PathBuf; 2] = files.context("that takes `secured = true`")?.into();
    let fresh = || format!("{:032x}", fastrand::u128(..));
    let secrets = files.iter().map(|file| Ok([fs::read_to_string(file)?, fresh()]));
    let secrets = secrets.collect::<Result<Vec<_>>>()?;
    let passwords = [password, &fresh()];
    for lines in [&[0, 1][..], &[1, 0], &[1]] {
        for (file, secrets) in files.iter().zip(&secrets) {
            fs::write(file, Vec::from_iter(lines.iter().map(|&it| &*secrets[it])).join("\n"))?;
        }
        write_users(cluster.dir(), &Vec::from_iter(lines.iter().map(|&it| passwords[it])))?;
        let mut processes = cluster.manifest().processes.clone();
        fastrand::shuffle(&mut processes);
        processes.iter().try_for_each(|process| reload(cluster, process))?;
        move_clients(passwords[1]);
    }
    Ok(())
}

fn reload(cluster: &mut Cluster, process: &Process) -> Result<()> {
    let metric = |name: &str| -> Result<f64> {
        let (_, page) = http_get(process.metrics.context("it has no metrics")?, "/metrics")?;
        let value = page.lines().find_map(|line| line.strip_prefix(name));
        Ok(value.with_context(|| format!("{} lacks {name}", process.name()))?.trim().parse()?)
    };
    let (before, start) = (metric("hotshard_reloads_total ")?, Instant::now());
    cluster.signal(process.role, process.index, Signal::HUP)?;
    while metric("hotshard_reloads_total ")? == before {
        ensure!(start.elapsed() < PATIENCE, "{} does not reload", process.name());
        std::thread::sleep(Duration::from_millis(10));
    }
    ensure!(metric("hotshard_secret_reload_failed ")? == 0.0, "see {:?}", process.log);
    Ok(())
}
