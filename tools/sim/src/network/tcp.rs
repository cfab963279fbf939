//! One direction of a TCP connection, as Linux has it with Reno.
//!
//! It has slow start, selective acknowledgements with RACK's loss detection and tail loss probes (RFC 8985), and
//! time-outs that double (RFC 6298), but not at first on a thin stream. The receiver gives out bytes only in order. It acknowledges every segment at once,
//! and its window is never full.

use std::collections::VecDeque;

use super::HEADERS;
use crate::dice::{MILLI, Nanos, SECOND};
use crate::host::Host;
use crate::net::{Packet, SocketId};
use crate::world::{Event, World};

const FIRST_TIMEOUT: Nanos = SECOND;
const FIRST_WINDOW: usize = 10;
/// A node hears of a frame's progress no more often, which saves it turns.
const BETWEEN_PARTS: Nanos = MILLI;
/// With under so many segments out, so many time-outs in a row do not double. Every link asks for that.
const THIN: (usize, u32) = (4, 6);
const MOST_DOUBLINGS: u32 = 9;

/// One sending of a segment.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Sending {
    order: u64,
    at: Nanos,
}

pub struct Header {
    /// It acknowledges all segments that had arrived by then.
    acknowledges: Nanos,
    /// The number of the segment that it carries.
    segment: Option<(u64, Sending)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Flying,
    Lost,
    Acknowledged,
}

struct Segment {
    bytes: u64,
    fate: Fate,
    last: Sending,
    /// When it reached the receiver, and by which sending.
    arrived: Option<(Nanos, Sending)>,
}

pub struct Tcp {
    /// What the receiver has not been given, each with the offset of its end.
    packets: VecDeque<(u64, Packet)>,
    /// The bytes that were written, those put into segments, and those that the receiver has in order.
    written: u64,
    segmented: u64,
    in_order: u64,
    /// From the first that is not acknowledged, which has the number `first`. The receiver has `given` of them in order.
    segments: VecDeque<Segment>,
    first: u64,
    given: usize,
    /// When the receiver's process last got anything, and how many bytes had come by then.
    told: (Nanos, u64),
    flying: usize,
    lost: usize,
    last: Sending,
    /// In segments.
    window: usize,
    threshold: usize,
    growth: usize,
    /// A loss is being mended until the segment with this number is the first.
    recovers_at: u64,
    /// The smoothed round trip and its variation. Only the opening is sent until they are known.
    round_trip: Option<(Nanos, Nanos)>,
    least_time_out: Nanos,
    /// In a row.
    time_outs: u32,
    doublings: u32,
    has_probed: bool,
    /// When the timer is due, and when an event will look at it.
    due: Nanos,
    alarm: Nanos,
}

impl Tcp {
    pub fn new(least_time_out: Nanos) -> Self {
        Self {
            packets: VecDeque::new(),
            written: 0,
            segmented: 0,
            in_order: 0,
            segments: VecDeque::new(),
            first: 0,
            given: 0,
            told: (0, 0),
            flying: 0,
            lost: 0,
            last: Sending::default(),
            window: FIRST_WINDOW,
            threshold: usize::MAX,
            growth: 0,
            recovers_at: 0,
            round_trip: None,
            least_time_out,
            time_outs: 0,
            doublings: 0,
            has_probed: false,
            due: Nanos::MAX,
            alarm: Nanos::MAX,
        }
    }

    /// Nothing that was written will be given out any more, and the rest of it is not sent.
    pub fn discard(&mut self) {
        self.packets.clear();
        self.written = self.segmented;
    }

    /// Whether the receiver has a part of a frame, and the rest is to come.
    pub fn is_in_mid_frame(&self) -> bool {
        self.packets.front().is_some_and(|(end, packet)| end - packet.bytes() < self.in_order)
    }

    /// What has been written and is not acknowledged in order.
    pub fn undelivered(&self) -> usize {
        (self.written - self.segmented + self.segments.iter().map(|it| it.bytes).sum::<u64>())
            as usize
    }

    fn timeout(&self) -> Nanos {
        let measured =
            |(smooth, variation): (Nanos, Nanos)| smooth + self.least_time_out.max(4 * variation);
        self.round_trip.map_or(FIRST_TIMEOUT, measured) << self.doublings
    }

    fn is_recovering(&self) -> bool {
        self.first < self.recovers_at
    }

    /// The wait before a tail loss probe, if one comes before the time-out. A lone segment gets none, since its
    /// acknowledgement might be delayed.
    fn probe_after(&self) -> Option<Nanos> {
        let may_probe = !self.has_probed && !self.is_recovering() && self.flying > 1;
        let (smooth, _) = self.round_trip.filter(|_| may_probe)?;
        Some(2 * smooth + 2 * MILLI).filter(|wait| *wait < self.timeout())
    }

    fn restart_timer(&mut self, now: Nanos) {
        let wait = self.probe_after().unwrap_or(self.timeout());
        self.due = if self.segments.is_empty() { Nanos::MAX } else { now + wait };
    }

    fn write(&mut self, packet: Packet, now: Nanos) {
        if self.segments.is_empty() && self.window > FIRST_WINDOW {
            // Slow start after idling.
            let halvings = ((now - self.last.at) / self.timeout()).min(16);
            self.window = FIRST_WINDOW.max(self.window >> halvings);
        }
        self.written += packet.bytes();
        self.packets.push_back((self.written, packet));
    }

    /// The place of a segment that the window lets go: one that was lost, or else a new one.
    fn next(&mut self, most_bytes: u64) -> Option<usize> {
        if self.flying >= self.window {
            return None;
        }
        if self.lost > 0 {
            (self.lost, self.flying) = (self.lost - 1, self.flying + 1);
            return self.segments.iter().position(|it| it.fate == Fate::Lost);
        }
        let bytes = match self.round_trip {
            None if self.segments.is_empty() => 0,
            Some(_) if self.segmented < self.written => {
                most_bytes.min(self.written - self.segmented)
            }
            _ => return None,
        };
        (self.segmented, self.flying) = (self.segmented + bytes, self.flying + 1);
        self.segments.push_back(Segment {
            bytes,
            fate: Fate::Flying,
            last: self.last,
            arrived: None,
        });
        Some(self.segments.len() - 1)
    }

    fn receive(&mut self, number: u64, sending: Sending, now: Nanos) {
        if let Some(place) = number.checked_sub(self.first) {
            self.segments[place as usize].arrived.get_or_insert((now, sending));
        }
        while let Some(segment) = self.segments.get(self.given).filter(|it| it.arrived.is_some()) {
            (self.in_order, self.given) = (self.in_order + segment.bytes, self.given + 1);
        }
    }

    fn acknowledge(&mut self, until: Nanos, now: Nanos) {
        let (was_limited, mut count, mut newest) = (2 * self.flying > self.window, 0, None);
        for segment in self.segments.iter_mut().filter(|it| it.fate != Fate::Acknowledged) {
            let Some((_, sending)) = segment.arrived.filter(|(at, _)| *at <= until) else {
                continue;
            };
            *(if segment.fate == Fate::Lost { &mut self.lost } else { &mut self.flying }) -= 1;
            (segment.fate, count, newest) =
                (Fate::Acknowledged, count + 1, newest.max(Some(sending)));
        }
        let Some(newest) = newest else { return };
        let sample = now - newest.at;
        self.round_trip =
            Some(self.round_trip.map_or((sample, sample / 2), |(smooth, variation)| {
                ((7 * smooth + sample) / 8, (3 * variation + smooth.abs_diff(sample)) / 4)
            }));
        let first = self.first;
        while self.segments.pop_front_if(|it| it.fate == Fate::Acknowledged).is_some() {
            (self.first, self.given) = (self.first + 1, self.given - 1);
        }
        (self.time_outs, self.doublings, self.has_probed) = (0, 0, false);
        // A path keeps its packets in order, so whatever was sent before is lost.
        if self.give_up(|it| it.last < newest) && !self.is_recovering() {
            self.halve();
            self.window = self.threshold;
        } else if was_limited && self.window < self.threshold {
            self.window += count;
        } else if was_limited && !self.is_recovering() {
            self.growth += count;
            if self.growth >= self.window {
                (self.growth, self.window) = (0, self.window + 1);
            }
        }
        if self.first > first || self.lost > 0 {
            self.restart_timer(now);
        }
    }

    /// Takes some segments for lost, and says whether there were any.
    fn give_up(&mut self, is_lost: impl Fn(&Segment) -> bool) -> bool {
        let flying = self.segments.iter_mut().filter(|it| it.fate == Fate::Flying && is_lost(it));
        let count = flying.map(|it| it.fate = Fate::Lost).count();
        (self.flying, self.lost) = (self.flying - count, self.lost + count);
        count > 0
    }

    fn halve(&mut self) {
        self.threshold = (self.window / 2).max(2);
        self.recovers_at = self.first + self.segments.len() as u64;
    }

    fn time_out(&mut self) {
        if self.time_outs == 0 {
            self.halve();
        }
        self.give_up(|_| true);
        let is_thin =
            self.round_trip.is_some() && self.segments.len() < THIN.0 && self.time_outs <= THIN.1;
        self.doublings = if is_thin { 0 } else { MOST_DOUBLINGS.min(self.doublings + 1) };
        (self.window, self.time_outs) = (1, self.time_outs + 1);
    }
}

impl World {
    pub(crate) fn write_to_tcp(&mut self, from: SocketId, packet: Packet) {
        let now = self.now();
        let dialers = self.net.socket(from.other_end()).tcp.round_trip;
        let tcp = &mut self.net.socket(from).tcp;
        tcp.round_trip = tcp.round_trip.or(dialers);
        tcp.write(packet, now);
        self.send_segments(from);
    }

    fn send_segments(&mut self, from: SocketId) {
        let (most_bytes, now) = (self.network().mtu + 14 - HEADERS, self.now());
        while let Some(place) = self.net.socket(from).tcp.next(most_bytes) {
            self.send_segment(from, place);
            let tcp = &mut self.net.socket(from).tcp;
            if tcp.due == Nanos::MAX || tcp.probe_after().is_some() {
                tcp.restart_timer(now);
            }
        }
        let tcp = &mut self.net.socket(from).tcp;
        if tcp.due < tcp.alarm {
            tcp.alarm = tcp.due;
            self.queue.at(tcp.alarm, Event::Retransmit(from));
        }
    }

    fn send_segment(&mut self, from: SocketId, place: usize) {
        let now = self.now();
        let tcp = &mut self.net.socket(from).tcp;
        tcp.last = Sending { order: tcp.last.order + 1, at: now };
        let segment = &mut tcp.segments[place];
        (segment.fate, segment.last) = (Fate::Flying, tcp.last);
        let header =
            Header { acknowledges: now, segment: Some((tcp.first + place as u64, tcp.last)) };
        let bytes = segment.bytes;
        self.post(from, bytes, header);
    }

    pub(super) fn segment_arrives(&mut self, at: SocketId, header: Header) {
        let now = self.now();
        if let Some((number, sending)) = header.segment {
            self.net.socket(at.other_end()).tcp.receive(number, sending, now);
            self.post(at, 0, Header { acknowledges: now, segment: None });
        }
        self.net.socket(at).tcp.acknowledge(header.acknowledges, now);
        self.send_segments(at);
        let is_node = matches!(self.net.socket(at).host, Host::Node(_));
        loop {
            let Tcp { packets, in_order, told, .. } = &mut self.net.socket(at.other_end()).tcp;
            let is_partial = matches!(packets.front(), Some((_, Packet::Frame(_))))
                && told.1 < *in_order
                && told.0 + BETWEEN_PARTS <= now;
            let whole = packets.pop_front_if(|(end, _)| end <= in_order).map(|(_, it)| it);
            let Some(packet) = whole.or((is_partial && is_node).then_some(Packet::Progress)) else {
                break;
            };
            *told = (now, *in_order);
            self.reach(at, packet, 0);
        }
    }

    pub(crate) fn retransmit(&mut self, from: SocketId) {
        let now = self.now();
        let tcp = &mut self.net.socket(from).tcp;
        if tcp.alarm != now {
            return;
        }
        tcp.alarm = Nanos::MAX;
        if tcp.due <= now {
            let last = tcp.segments.iter().rposition(|it| it.fate == Fate::Flying);
            let probe = tcp.probe_after().and(last);
            tcp.has_probed = true;
            if probe.is_none() {
                tcp.time_out();
            }
            tcp.restart_timer(now);
            let repeated = tcp.time_outs > 1;
            match probe {
                Some(place) => self.send_segment(from, place),
                None if repeated => self.tally.add("TCP time-outs that followed another", 1),
                None => self.tally.add("TCP time-outs", 1),
            }
        }
        self.send_segments(from);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An open connection with a round trip of 1 ms, which has sent so many segments.
    fn sent(count: usize) -> Tcp {
        let mut tcp = Tcp { round_trip: Some((MILLI, 0)), ..Tcp::new(200 * MILLI) };
        tcp.write(Packet::Frame(vec![0; 100 * count - 4]), 0);
        while let Some(place) = tcp.next(100) {
            tcp.segments[place].last = Sending { order: place as u64, at: 0 };
        }
        tcp.restart_timer(0);
        tcp
    }

    #[test]
    fn a_hole_holds_back_what_follows_and_is_mended_without_a_time_out() {
        let mut tcp = sent(4);
        [0, 2, 3].into_iter().for_each(|it| tcp.receive(it, Sending { order: it, at: 0 }, MILLI));
        tcp.acknowledge(MILLI, 2 * MILLI);
        assert_eq!((tcp.in_order, tcp.window, tcp.next(100)), (100, FIRST_WINDOW / 2, Some(0)));
        tcp.receive(1, Sending { order: 4, at: 2 * MILLI }, 3 * MILLI);
        assert_eq!(tcp.in_order, 400);
    }

    #[test]
    fn time_outs_double_unless_the_stream_is_thin() {
        assert_eq!([1, 2].map(|count| sent(count).due / MILLI), [201, 4]);
        let waits = |mut tcp: Tcp| {
            [(); 3].map(|()| {
                tcp.time_out();
                tcp.restart_timer(0);
                assert_eq!((tcp.next(100), tcp.next(100)), (Some(0), None));
                tcp.segments[0].fate = Fate::Flying;
                tcp.due / MILLI
            })
        };
        assert_eq!([sent(3), sent(4)].map(waits), [[201; 3], [402, 804, 1608]]);
    }
}
