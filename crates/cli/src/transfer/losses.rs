//! Learns from the coordinators whether data was lost during a transfer.

use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use hotshard_control::{Progress, Request, Status};
use hotshard_coordinator::admin::Client;
use hotshard_coordinator::admin::Error::{NoAdminSecret, WrongAdminSecret};
use hotshard_format::ids::MapVersion;
use hotshard_map::RestoreStep;

use super::{Membership, PATIENCE, PAUSE};

/// The cluster as its leader had it when a transfer began.
pub struct Outset {
    client: Client,
    pub status: Status,
}

impl Outset {
    pub fn note(membership: &Membership) -> Result<Self> {
        let client = membership.target.access()?.client();
        Ok(Self { status: status(&client)?, client })
    }

    /// Asks once, and gives nothing unless the leader answers.
    pub fn glance(&self) -> Option<Status> {
        self.client.status().ok().map(|it| it.status).filter(|it| it.leading)
    }

    pub fn status_now(&self) -> Result<Status> {
        status(&self.client)
    }

    /// Whether no key can have vanished since, so that a scan which met no loss has missed none.
    pub fn is_same_era(&self) -> Result<bool> {
        Ok(status(&self.client)?.era == self.status.era)
    }

    /// Returns a version of the map that has taken the step, if any ever does.
    pub fn take(&self, step: RestoreStep) -> Result<MapVersion> {
        self.request(&Request::Restore(step))?;
        Ok(status(&self.client)?.map_version)
    }

    /// Repeats the request until it is done.
    pub fn request(&self, request: &Request) -> Result<()> {
        persist(|| {
            ensure!(
                self.client.request(request.clone())? == Progress::Done,
                "the map does not change"
            );
            Ok(())
        })
    }

    /// Whether all that was stored since can be read, by what the servers show from now on.
    pub fn has_kept_writes(&self) -> Result<bool> {
        let began = Instant::now();
        persist(|| {
            Ok(self.client.request(Request::ConfirmServers { waited: began.elapsed() })?)
        })?;
        let now = status(&self.client)?;
        // There is no era while a loss stands, and a further one could hide behind that.
        Ok(now.era.is_some() && now.era == self.status.era && now.unreadable == 0)
    }
}

fn status(client: &Client) -> Result<Status> {
    persist(|| {
        let status = client.status()?.status;
        ensure!(status.leading, "no coordinator leads");
        Ok(status)
    })
}

pub fn persist<T>(ask: impl Fn() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match ask() {
            Err(error)
                if matches!(error.downcast_ref(), Some(NoAdminSecret | WrongAdminSecret(_))) =>
            {
                return Err(error);
            }
            Err(_) if began.elapsed() < PATIENCE => thread::sleep(PAUSE),
            result => return result.context("cannot learn whether data was lost"),
        }
    }
}
