use proptest::prelude::*;
use zerocopy::FromBytes;

use super::*;

fn at(millis: u64) -> Moment {
    Moment(1_000_000_000 + millis * 1_000_000)
}

#[test]
fn each_frame_says_what_its_sender_takes_the_peers_clock_to_be_as_it_leaves() {
    let mut session = Session::new(Peer::default(), at(0));
    let head = Head { clock: at(7000).0.into(), ..Head::default() };
    let _ = session.leases.receive(&head, at(0), at(0));
    while session.open_number() < 3 {
        session.send(&Message::Refused(RequestId(0)));
    }
    let mut assumed = Vec::new();
    session.flush(Terms { now: at(1000), ..Terms::default() }, |bytes| {
        assumed.push(Head::ref_from_prefix(&bytes[frame::PREFIX..]).unwrap().0.assumed.get());
    });
    assert_eq!(assumed, [at(7800).0; 3]);
}

/// One end, with what is on its way to it.
struct End {
    session: Session,
    stream: VecDeque<Vec<u8>>,
    /// Copies of the stream's frames, as a relay would get them.
    relayed: Vec<Vec<u8>>,
    sent: u64,
    got: Vec<u64>,
}

struct Pair {
    ends: [End; 2],
    millis: u64,
}

impl Pair {
    fn new() -> Self {
        let end = |_| {
            let session = Session::new(Peer::default(), at(0));
            End { session, stream: VecDeque::new(), relayed: vec![], sent: 0, got: vec![] }
        };
        Self { ends: [0, 1].map(end), millis: 0 }
    }

    fn say(&mut self, from: usize, bytes: usize) {
        let end = &mut self.ends[from];
        let (request, key, deadline) = (RequestId(end.sent), &vec![0; bytes], Moment::NEVER);
        let write = std::borrow::Cow::Owned(hotshard_format::write::Write::Inspect);
        end.session.send(&Message::Write { request, deadline, patience: 0, key, write });
        end.sent += 1;
    }

    fn flush(&mut self, from: usize) {
        let now = at(self.millis);
        let [sender, receiver] = self.ends.get_disjoint_mut([from, 1 - from]).unwrap();
        if sender.session.due(Duration::ZERO) > now {
            return;
        }
        let terms = Terms { now, ..Terms::default() };
        sender.session.flush(terms, |mut bytes| {
            while let Some(body) = frame::take(&mut bytes, frame::MAX_BODY).unwrap() {
                receiver.stream.push_back(body.to_vec());
                receiver.relayed.push(body.to_vec());
            }
        });
    }

    fn deliver(&mut self, to: usize, way: Way, body: &[u8]) {
        let (end, (head, mut rest)) = (&mut self.ends[to], Head::ref_from_prefix(body).unwrap());
        let acts = end.session.receive(head, way, at(self.millis)).expect("the frame is right");
        while acts && !head.has(Head::BARE) && !rest.is_empty() {
            let Some((Message::Write { request, .. }, more)) = Message::decode(rest) else {
                panic!("not what was sent");
            };
            end.got.push(request.0);
            rest = more;
        }
    }

    fn deliver_stream(&mut self, to: usize) {
        while let Some(body) = self.ends[to].stream.pop_front() {
            self.deliver(to, Way::Stream, &body);
        }
    }
}

#[test]
fn frames_that_come_by_a_relay_do_not_keep_a_stalled_link_alive() {
    let mut pair = Pair::new();
    pair.millis = 500;
    pair.say(0, 100);
    pair.flush(0);
    let copy = pair.ends[1].relayed.pop().unwrap();
    pair.deliver(1, Way::Relay, &copy);
    assert!(pair.ends[1].got == [0] && pair.ends[1].session.is_suspect(at(500)));
    pair.deliver_stream(1);
    assert!(!pair.ends[1].session.is_suspect(at(500)));
}

proptest! {
    /// Relayed frames are lost, repeated and reordered, and links break. In the end no relay works.
    #[test]
    fn every_message_arrives_once_and_in_order(
        steps in proptest::collection::vec((0usize..2, 0u8..16, 0usize..700), 1..300),
    ) {
        let mut pair = Pair::new();
        for (end, action, size) in steps {
            let flying = pair.ends[end].relayed.len();
            match action {
                0..4 => pair.say(end, if size < 690 { size } else { size * 90 }),
                4..8 => pair.flush(end),
                8..12 if flying > 0 => {
                    let body = pair.ends[end].relayed[size % flying].clone();
                    if action != 8 {
                        pair.deliver(end, Way::Relay, &body);
                    }
                    if action != 9 {
                        pair.ends[end].relayed.remove(size % flying);
                    }
                }
                12 | 13 => pair.deliver_stream(end),
                14 if size < 70 => pair.ends.iter_mut().for_each(|end| {
                    end.stream.clear();
                    end.session.reconnected(at(pair.millis));
                }),
                _ => pair.millis += size as u64 % 8,
            }
        }
        for step in 0..400 {
            pair.millis += 1;
            pair.flush(step % 2);
            pair.deliver_stream(1 - step % 2);
        }
        for (end, other) in [(0, 1), (1, 0)] {
            prop_assert_eq!(&pair.ends[end].got, &Vec::from_iter(0..pair.ends[other].sent));
            prop_assert!(pair.ends[end].session.kept.is_empty());
        }
    }
}
