//! Learns a memory server's incarnation and size, claims its region for the cluster, and carries
//! what the two have to say about stopping and readiness.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hotshard_control::{Notice, Probe, Probed};
use hotshard_wire::verb::{DONE, Verb};
use hotshard_wire::{Identity, Release, Role, frame, region};

use crate::connection::{Connection, within};
use crate::place;
use crate::shared::Shared;

const LIMIT: Duration = Duration::from_secs(1);
const WORD: usize = 8;

pub async fn probe(probe: Probe, shared: Arc<Shared>) -> (Probe, Probed) {
    let result = within(LIMIT, visit(&probe, &shared)).await.unwrap_or_else(|error| {
        tracing::debug!(address = ?probe.address, %error, "cannot reach a memory server");
        Probed::Unreachable
    });
    (probe, result)
}

async fn visit(probe: &Probe, shared: &Shared) -> io::Result<Probed> {
    let secret = shared.secret.as_ref();
    let (mut connection, Identity { incarnation, region_bytes, .. }) =
        Connection::dial(&probe.address, Role::Coordinator, Role::MemoryServer, secret).await?;
    let socket = connection.peer_address()?;
    let resolved = match probe.address.parse::<SocketAddr>() {
        Ok(_) => None,
        Err(_) => Some(place::of(shared, &probe.address, incarnation, socket).await),
    };
    // Before the claim, so that a server which is refused stays free.
    let words =
        [region::CLOCK, region::RELEASE].map(|offset| Verb::Read { offset, length: WORD as u32 });
    let [clock, release] = connection.run(&words).await?;
    if clock == 0 {
        return Ok(Probed::Clockless);
    }
    connection.send_frame(&request(probe, incarnation)).await?;
    let reply = connection.receive_frame(1 + 4 * WORD + region::RACK_BYTES).await?;
    let Some((&DONE, ([claim, leaving, asked, answered, rack @ ..], _))) =
        reply.split_first().map(|(status, words)| (status, words.as_chunks::<WORD>()))
    else {
        return Err(io::Error::other("it refused the probe's verbs"));
    };
    if ![0, probe.cluster].contains(&u64::from_le_bytes(*claim)) {
        return Ok(Probed::Foreign);
    }
    let question = (asked != answered).then_some(u64::from_le_bytes(*asked));
    let leaving = *leaving != [0; WORD];
    let rack = str::from_utf8(rack.as_flattened())
        .ok()
        .and_then(|it| it.trim_end_matches('\0').parse().ok());
    Ok(Probed::Found {
        incarnation,
        region_bytes,
        resolved,
        leaving,
        question,
        rack,
        release: Release(release),
    })
}

/// Its reply has the claim word as it was, the word that says whether the server is leaving, those
/// of its newest question and answer, and its rack.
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
            Verb::Write { offset: region::REFUSAL, bytes: &padded(reason) }.encode(&mut out);
        }
        None => {}
    }
    if let Some((_, answer)) = probe.answer.as_ref().filter(|(to, _)| *to == incarnation) {
        let objection = padded(answer.objection.as_deref().unwrap_or_default());
        let bytes = [&answer.question.to_le_bytes(), &objection[..]].concat();
        Verb::Write { offset: region::ANSWER, bytes: &bytes }.encode(&mut out);
    }
    Verb::Read { offset: region::QUESTION, length: 2 * WORD as u32 }.encode(&mut out);
    Verb::Read { offset: region::RACK, length: region::RACK_BYTES as u32 }.encode(&mut out);
    frame::end(&mut out, start);
    out
}

fn padded(text: &str) -> Vec<u8> {
    let mut bytes = text.as_bytes().to_vec();
    bytes.resize(region::REFUSAL_BYTES, 0);
    bytes
}
