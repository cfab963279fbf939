//! Learns a memory server's incarnation and size, claims its region for the cluster, and carries
//! what the two have to say about stopping.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use hotshard_control::{Notice, Probe, Probed};
use hotshard_link::Secret;
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Role, frame, region};

use crate::connection::{Connection, within};

const LIMIT: Duration = Duration::from_secs(1);
const WORD: usize = 8;

pub async fn probe(probe: Probe, secret: Option<Secret>) -> (Probe, Probed) {
    let result = within(LIMIT, visit(&probe, secret.as_ref())).await.unwrap_or_else(|error| {
        tracing::debug!(address = ?probe.address, %error, "cannot reach a memory server");
        Probed::Unreachable
    });
    (probe, result)
}

async fn visit(probe: &Probe, secret: Option<&Secret>) -> io::Result<Probed> {
    let (mut connection, Identity { incarnation, region_bytes, .. }) =
        Connection::dial(&probe.address, Role::Coordinator, Role::MemoryServer, secret).await?;
    let is_name = probe.address.parse::<SocketAddr>().is_err();
    let resolved = is_name.then(|| connection.peer_address()).transpose()?;
    connection.send_frame(&request(probe, incarnation)).await?;
    let reply = connection.receive_frame(1 + 2 * WORD).await?;
    let Some((&DONE, ([claim, leaving], _))) =
        reply.split_first().map(|(status, words)| (status, words.as_chunks::<WORD>()))
    else {
        return Err(io::Error::other("it refused the probe's verbs"));
    };
    if ![0, probe.cluster].contains(&u64::from_le_bytes(*claim)) {
        return Ok(Probed::Foreign);
    }
    Ok(Probed::Found { incarnation, region_bytes, resolved, leaving: *leaving != [0; WORD] })
}

/// Its reply has the claim word as it was, and then the word that says whether the server is leaving.
fn request(probe: &Probe, incarnation: u64) -> Vec<u8> {
    let mut out = Vec::new();
    let start = frame::begin(&mut out);
    let new = if probe.claims { probe.cluster } else { 0 }.to_le_bytes();
    Verb::Swap { offset: region::CLAIM, expected: &[0; WORD], new: &new }.encode(&mut out);
    Verb::Read { offset: region::LEAVING, length: WORD as u32 }.encode(&mut out);
    match probe.notice.as_ref().filter(|(meant_for, _)| *meant_for == incarnation) {
        Some((_, Notice::Released)) => {
            Verb::Write { offset: region::RELEASED, bytes: &probe.cluster.to_le_bytes() }
                .encode(&mut out);
        }
        Some((_, Notice::Refusal(reason))) => {
            let mut bytes = reason.clone().into_bytes();
            bytes.resize(region::REFUSAL_BYTES, 0);
            Verb::Write { offset: region::REFUSAL, bytes: &bytes }.encode(&mut out);
        }
        None => {}
    }
    frame::end(&mut out, start);
    out
}
