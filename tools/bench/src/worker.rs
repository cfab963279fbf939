//! A generator process that the benchmark started. It takes orders, one JSON line each, over a Unix
//! socket in a folder that only its user can enter.

use std::io::{BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::generator::{Audit, Generator, Part, Plan, Setup, Tick};

pub const JOIN_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
pub enum Order {
    Prepare(Box<Setup>),
    Load,
    Churn,
    /// With whether to send each tick as it ends.
    Run(Plan, bool),
    Audit,
    /// Hands the node's shards over, so that a running cluster does not have to recover them.
    Leave,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Hello(u32),
    Done,
    Tick(u32, Tick),
    Ran(Box<Part>),
    Audited(Audit),
    Failed(String),
}

pub fn send(mut socket: &UnixStream, message: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(socket.write_all(&line)?)
}

/// The messages on a socket, until it closes.
pub fn receive<T: DeserializeOwned>(socket: UnixStream) -> impl Iterator<Item = T> {
    serde_json::Deserializer::from_reader(BufReader::new(socket)).into_iter().map_while(Result::ok)
}

pub fn serve(path: &Path, index: u32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let socket = UnixStream::connect(path).context("reach the benchmark")?;
    send(&socket, &Reply::Hello(index))?;
    let mut generator = None;
    for order in receive(socket.try_clone()?) {
        let reply = obey(order, &mut generator, &socket);
        send(&socket, &reply.unwrap_or_else(|error| Reply::Failed(format!("{error:#}"))))?;
    }
    Ok(())
}

fn obey(order: Order, slot: &mut Option<Generator>, socket: &UnixStream) -> Result<Reply> {
    match (order, slot.as_mut().context("the generator is not prepared")) {
        (Order::Prepare(setup), _) => *slot = Some(Generator::new(*setup, JOIN_PATIENCE)?),
        (Order::Load, generator) => generator?.load(None)?,
        (Order::Churn, generator) => generator?.churn(None)?,
        (Order::Run(plan, live), generator) => {
            let part = generator?.run(&plan, |at, tick| {
                // If the benchmark is gone, sending the part fails too.
                let _ = live.then(|| send(socket, &Reply::Tick(at, tick.clone())));
            })?;
            return Ok(Reply::Ran(Box::new(part)));
        }
        (Order::Audit, generator) => return Ok(Reply::Audited(generator?.audit()?)),
        (Order::Leave, generator) => generator?.leave(),
    }
    Ok(Reply::Done)
}
