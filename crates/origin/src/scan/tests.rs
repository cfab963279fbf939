use std::borrow::Cow;

use hotshard_context::{Config, Job, Ticket};
use hotshard_format::batch::{self, Stored};
use hotshard_format::time::Moment;
use hotshard_format::write::{Outcome, Write};

use super::*;

const EVICTED: Incarnation = Incarnation(1);
const SUCCESSOR: Incarnation = Incarnation(2);

fn submit(origin: &mut Origin, ctx: &mut Context, job: Job) -> RequestId {
    origin.submit(ctx, Ticket(origin.jobs.len() as u64), job, Moment::NEVER, true);
    request_of(origin.jobs.iter().map(|(id, _)| id).max().unwrap(), 0)
}

fn found(value: Option<&[u8]>) -> Outcome {
    Outcome { existed: value.is_some(), old: value.map(Vec::from), ..Outcome::default() }
}

/// A scan asks about several doubted keys under one request id. The evicted steward answered for one
/// key, and its tail is read, for the sake of a write, while the successor is asked about another.
#[test]
fn a_reply_in_a_recovered_tail_does_not_settle_the_doubt_about_another_key() {
    for other_value in [None, Some(&b"another key's value"[..])] {
        let (mut origin, ctx) = (Origin::default(), &mut Context::new(Config::for_tests()));
        ctx.me = Incarnation(3);
        let write =
            submit(&mut origin, ctx, Job::Write { key: b"w".into(), write: Write::Inspect });
        origin.orphans.add(EVICTED, write);
        let scan = submit(&mut origin, ctx, Job::Scan { cursor: 0, count: 10 });
        let mut doubts = Doubts::new(Page::default(), vec![b"renewed".into()]);
        doubts.open[0].as_mut().unwrap().steward = Some(SUCCESSOR);
        origin.scanning(split(scan).0).unwrap().stage = Stage::Doubting(doubts);

        let entries = Vec::from([scan, write].map(|request| {
            let result = Cow::Owned(Ok(found(other_value)));
            batch::Entry::Reply { origin: ctx.me, request, result }
        }));
        let (number, marks, length) = Default::default();
        origin.orphans.replies_read(ctx.me, EVICTED, Stored { number, marks, length, entries });
        origin.poll_orphans(ctx);
        origin.replied(ctx, scan, Message::Written(scan, Cow::Owned(found(Some(b"its own")))));

        let [(_, Done::Write(Ok(_))), (_, Done::Scan(Ok(page)))] = &origin.done[..] else {
            panic!("the tail must end the write, and leave the scan alone: {:?}", origin.done);
        };
        let listed = Vec::from_iter(page.entries.iter().map(|it| (&it.key[..], &it.value[..])));
        assert_eq!(listed, [(&b"renewed"[..], &b"its own"[..])]);
    }
}
