//! What a tun device with offloads reads and writes: a virtio header, and then an IPv4 packet.
//!
//! TCP hands over a whole *burst* of segments under one header, which saves most system calls. A real
//! network would carry each segment alone, so each is counted, queued and lost alone.

use std::net::Ipv4Addr;
use std::ops::Range;

/// `struct virtio_net_hdr`, whose numbers are in this machine's byte order.
const HEADERS_LENGTH: usize = 2;
const SEGMENT_SIZE: usize = 4;
const IP: usize = 10;
const IP_LENGTH: usize = IP + 2;
const IP_CHECKSUM: usize = IP + 10;
const IP_DESTINATION: usize = IP + 16;
const SHORTEST: usize = IP + 20;
/// From the start of the TCP header.
const SEQUENCE: usize = 4;
const DATA_OFFSET: usize = 12;
const FLAGS: usize = 13;
const FIN: u8 = 1;

pub const LONGEST: usize = IP + (1 << 16);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Burst(Vec<u8>);

impl Burst {
    /// The bytes are the kernel's, so their headers are sound. It has only IPv4 to carry.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (bytes.len() >= SHORTEST && bytes[IP] >> 4 == 4).then(|| Self(bytes.to_vec()))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        std::array::from_fn(|nth| self.0[at + nth])
    }

    pub fn destination(&self) -> Ipv4Addr {
        self.field::<4>(IP_DESTINATION).into()
    }

    fn tcp(&self) -> usize {
        IP + usize::from(self.0[IP] & 15) * 4
    }

    /// Where the data starts, and how much each segment has. A lone packet is all data.
    fn layout(&self) -> (usize, usize) {
        match u16::from_ne_bytes(self.field(SEGMENT_SIZE)) {
            0 => (IP, self.0.len() - IP),
            size => {
                (self.tcp() + usize::from(self.0[self.tcp() + DATA_OFFSET] >> 4) * 4, size.into())
            }
        }
    }

    /// The length that each segment would have as a packet.
    pub fn packets(&self) -> impl ExactSizeIterator<Item = usize> {
        let (data, size) = self.layout();
        self.0[data..].chunks(size).map(move |segment| data - IP + segment.len())
    }

    /// Asks `keep` about each packet's length in turn, and gives `pass` each run of those that it kept.
    pub fn sift(self, mut keep: impl FnMut(usize) -> bool, mut pass: impl FnMut(Self)) {
        let (count, mut first) = (self.packets().len(), 0);
        for (nth, _) in self.packets().enumerate().filter(|(_, length)| !keep(*length)) {
            if first < nth {
                pass(self.part(first..nth));
            }
            first = nth + 1;
        }
        if first == 0 {
            pass(self);
        } else if first < count {
            pass(self.part(first..count));
        }
    }

    /// TCP's checksum needs no care: the virtio header says that it is yet to be made, and a host
    /// takes such a packet on trust.
    fn part(&self, segments: Range<usize>) -> Self {
        let ((data, size), tcp) = (self.layout(), self.tcp());
        let (skipped, end) = (segments.start * size, self.0.len().min(data + segments.end * size));
        let mut bytes = [&self.0[..data], &self.0[data + skipped..end]].concat();
        if end < self.0.len() {
            bytes[tcp + FLAGS] &= !FIN;
        }
        let sequence = u32::from_be_bytes(self.field(tcp + SEQUENCE)).wrapping_add(skipped as u32);
        let length = (bytes.len() - IP) as u16;
        let mut set = |at: usize, value: &[u8]| bytes[at..][..value.len()].copy_from_slice(value);
        set(HEADERS_LENGTH, &((data - IP) as u16).to_ne_bytes());
        set(tcp + SEQUENCE, &sequence.to_be_bytes());
        set(IP_LENGTH, &length.to_be_bytes());
        set(IP_CHECKSUM, &[0; 2]);
        let checksum = checksum(&bytes[IP..tcp]);
        bytes[IP_CHECKSUM..][..2].copy_from_slice(&checksum.to_be_bytes());
        Self(bytes)
    }
}

/// The Internet's, from RFC 1071.
fn checksum(header: &[u8]) -> u16 {
    let words = header.as_chunks().0.iter().map(|word| u16::from_be_bytes(*word));
    !words.fold(0, |sum: u16, word| {
        let (sum, carry) = sum.overflowing_add(word);
        sum + u16::from(carry)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TCP: usize = SHORTEST;

    /// Five segments of 100 bytes and one of 50, each filled with its number. The last ends the stream.
    fn burst() -> Burst {
        let mut bytes = vec![0; TCP + 20];
        bytes[SEGMENT_SIZE..][..2].copy_from_slice(&100u16.to_ne_bytes());
        bytes[TCP + SEQUENCE..][..4].copy_from_slice(&(u32::MAX - 99).to_be_bytes());
        (bytes[IP], bytes[TCP + DATA_OFFSET], bytes[TCP + FLAGS]) = (0x45, 5 << 4, FIN);
        bytes.extend((0..550).map(|at| (at / 100) as u8));
        Burst::new(&bytes).unwrap()
    }

    #[test]
    fn a_lost_segment_leaves_sound_bursts_on_both_sides() {
        assert_eq!(Vec::from_iter(burst().packets()), [140, 140, 140, 140, 140, 90]);
        let (mut fates, mut parts) = ([false, true, true, false, true, true].into_iter(), vec![]);
        burst().sift(|_| fates.next().unwrap(), |part| parts.push(part));
        let facts = parts.iter().map(|part| {
            assert_eq!(checksum(&part.0[IP..TCP]), 0);
            let sequence = u32::from_be_bytes(part.field(TCP + SEQUENCE));
            let length = u16::from_be_bytes(part.field(IP_LENGTH));
            (sequence, length, part.0[TCP + 20], part.0[TCP + FLAGS])
        });
        assert_eq!(Vec::from_iter(facts), [(0, 240, 1, 0), (300, 190, 4, FIN)]);
    }

    #[test]
    fn a_lone_packet_passes_whole_or_not_at_all() {
        let mut bytes = vec![0; 100];
        bytes[IP] = 0x45;
        for keep in [true, false] {
            let mut parts = Vec::new();
            Burst::new(&bytes).unwrap().sift(|length| keep && length == 90, |it| parts.push(it.0));
            assert_eq!(parts, Vec::from_iter(keep.then(|| bytes.clone())));
        }
    }
}
