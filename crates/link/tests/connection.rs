//! Two connections on loopback, driven by one poller.

use std::io::Read;
use std::os::fd::AsRawFd;
use std::time::Duration;

use hotshard_link::clock::boot_nanos;
use hotshard_link::{
    Congestion, Connection, Input, LinkError, Poller, Secret, listen, tuned_socket,
};
use hotshard_wire::{Identity, Role, frame, handshake};
use mio::Token;
use socket2::{SockFilter, Socket};

const DIALER: Identity = Identity::anonymous(Role::Node);
const ACCEPTOR: Identity = Identity::anonymous(Role::MemoryServer);

struct End {
    connection: Connection,
    remote: Option<Identity>,
    frames: Vec<Vec<u8>>,
    error: Option<LinkError>,
}

impl End {
    fn serve(&mut self) -> Result<(), LinkError> {
        self.connection.flush()?;
        self.connection.read()?;
        while let Some(input) = self.connection.receive()? {
            match input {
                Input::Established(remote) => self.remote = Some(remote),
                Input::Frame(body) => self.frames.push(body.to_vec()),
            }
        }
        Ok(())
    }
}

/// The acceptor and then the dialer.
struct Pair {
    poller: Poller,
    ends: Vec<End>,
}

impl Pair {
    fn new(secrets: [&str; 2]) -> Self {
        Self::of(&secrets.map(|secret| Secret::new(secret.repeat(16)).unwrap()))
    }

    fn of([here, there]: &[Secret; 2]) -> Self {
        let listener = listen(([127, 0, 0, 1], 0).into(), None).unwrap();
        listener.set_nonblocking(false).unwrap();
        let dialer = Connection::dial(listener.local_addr().unwrap(), DIALER, Some(there));
        let (stream, _) = listener.accept().unwrap();
        stream.set_nonblocking(true).unwrap();
        let stream = mio::net::TcpStream::from_std(stream);
        let acceptor = Connection::accept(stream, ACCEPTOR, Some(here));
        let mut pair = Self { poller: Poller::new().unwrap(), ends: Vec::new() };
        for mut connection in [acceptor.unwrap(), dialer.unwrap()] {
            connection.register(pair.poller.registry(), Token(pair.ends.len())).unwrap();
            pair.ends.push(End { connection, remote: None, frames: Vec::new(), error: None });
        }
        pair
    }

    fn established() -> Self {
        Self::new(["a", "a"]).establish()
    }

    fn establish(mut self) -> Self {
        self.run_until(|ends| ends.iter().all(|end| end.remote.is_some()));
        self
    }

    /// Whether a frame gets from this end to the other.
    fn carries(&mut self, from: usize) -> bool {
        let is_sent = self.ends[from].connection.send(&framed(b"hello")).is_ok();
        let to = 1 - from;
        self.run_until(|ends| !is_sent || !ends[to].frames.is_empty() || ends[to].error.is_some());
        self.ends[to].frames.pop().is_some()
    }

    /// Serves an end only when an event or `has_input` says so, so that a lost edge shows.
    fn run_until(&mut self, done: impl Fn(&[End]) -> bool) {
        let deadline = boot_nanos() + 30_000_000_000;
        let mut events = Vec::new();
        while !done(&self.ends) {
            assert!(boot_nanos() < deadline, "stuck");
            let more =
                self.ends.iter().any(|end| end.error.is_none() && end.connection.has_input());
            self.poller.wait(if more { 0 } else { deadline }, &mut events).unwrap();
            for (key, end) in self.ends.iter_mut().enumerate() {
                let event = events.iter().find(|event| event.token == Token(key));
                event.inspect(|event| end.connection.note(event));
                if end.error.is_none() && (event.is_some() || end.connection.has_input()) {
                    end.error = end.serve().err();
                }
            }
        }
    }
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// The acceptor's and the dialer's, each with a secret for each letter.
fn secrets(letters: [&str; 2], is_plain: bool) -> [Secret; 2] {
    letters.map(|letters| {
        let secret = Secret::new([0; 16]).unwrap().with_plain_links(is_plain);
        change(&secret, letters);
        secret
    })
}

fn change(secret: &Secret, letters: &str) {
    secret.replace(letters.bytes().map(|letter| [letter; 16])).unwrap();
}

#[test]
fn the_dialers_first_secret_signs_and_the_acceptor_takes_any() {
    for is_plain in [false, true] {
        for letters in [["ab", "b"], ["ab", "ba"], ["a", "ab"]] {
            let mut pair = Pair::of(&secrets(letters, is_plain)).establish();
            assert!(pair.carries(0) && pair.carries(1), "{letters:?}");
        }
        let mut pair = Pair::of(&secrets(["a", "ba"], is_plain));
        pair.run_until(|ends| ends.iter().all(|end| end.error.is_some()));
    }
}

#[test]
fn a_server_of_0_5_0_is_reached_whatever_it_has_made_of_a_file_with_several_lines() {
    let (file, lines) =
        (tempfile::NamedTempFile::new().unwrap(), ["a", "b"].map(|it| it.repeat(16)));
    std::fs::write(&file, lines.join("\n") + "\n").unwrap();
    for (known, refusals) in [(&lines[0], 0), (&lines.join("\n"), 1), (&lines[1], 2)] {
        let server = Secret::new(known).unwrap().with_plain_links(true);
        let secrets = [server, Secret::from_file(&file).unwrap()];
        for attempt in 0..5 {
            let mut pair = Pair::of(&secrets);
            pair.run_until(|ends| ends[1].remote.is_some() || ends[1].error.is_some());
            assert_eq!(pair.ends[1].remote.is_some() && pair.carries(1), attempt >= refusals);
        }
    }
}

#[test]
fn an_encrypted_link_outlives_a_rotation() {
    let secrets = secrets(["a", "a"], false);
    let mut pair = Pair::of(&secrets).establish();
    for (letters, end) in ["ab", "ba", "b", "bc", "c"].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        change(&secrets[end], letters);
        assert!(pair.carries(0) && pair.carries(1), "{letters} at {end}");
    }
}

#[test]
fn a_link_carries_nothing_once_the_other_end_has_only_a_removed_secret() {
    for (is_plain, end, from) in (0..8).map(|it| (it >= 4, it / 2 % 2, it % 2)) {
        let secrets = secrets(["a", "a"], is_plain);
        let mut pair = Pair::of(&secrets).establish();
        change(&secrets[end], "ba");
        assert!(pair.carries(0) && pair.carries(1));
        change(&secrets[end], "b");
        assert!(!pair.carries(from), "{is_plain} {end} {from}");
    }
}

#[test]
fn frames_of_every_size_arrive_in_order_however_they_are_cut() {
    for is_plain in [false, true] {
        send_frames_of_every_size(Pair::of(&secrets(["a", "a"], is_plain)).establish());
    }
}

fn send_frames_of_every_size(mut pair: Pair) {
    assert_eq!([pair.ends[0].remote, pair.ends[1].remote], [Some(DIALER), Some(ACCEPTOR)]);
    let mut random = fastrand::Rng::with_seed(1);
    let mut lengths = vec![0, frame::MAX_BODY];
    lengths.extend((0..400).map(|index| random.usize(..1 << (index % 22))));
    let bodies = lengths.into_iter().map(|length| {
        let mut body = vec![0; length];
        random.fill(&mut body);
        body
    });
    let bodies = Vec::from_iter(bodies);
    let stream = Vec::from_iter(bodies.iter().map(|body| framed(body))).concat();
    let mut rest = &stream[..];
    while !rest.is_empty() {
        let piece = rest.split_off(..random.usize(1..1 << 20).min(rest.len())).unwrap();
        pair.ends[1].connection.send(piece).unwrap();
        // Draining only part of the backlog makes its ring wrap.
        pair.run_until(|ends| ends[1].connection.backlog() < 3 << 20);
    }
    pair.run_until(|ends| ends[0].frames.len() == bodies.len());
    assert!(pair.ends[0].frames == bodies);
}

#[test]
fn an_end_that_comes_with_the_last_frame_is_seen() {
    let mut pair = Pair::established();
    pair.ends.pop().unwrap().connection.send(&framed(b"goodbye")).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    pair.run_until(|ends| ends[0].error.is_some());
    assert_eq!(pair.ends[0].frames, [b"goodbye"]);
    assert!(matches!(pair.ends[0].error, Some(LinkError::Closed)));
}

#[test]
fn a_frame_over_the_limit_is_refused_by_its_prefix() {
    let mut pair = Pair::established();
    pair.ends[1].connection.send(&(frame::MAX_BODY as u32 + 1).to_le_bytes()).unwrap();
    pair.run_until(|ends| ends[0].error.is_some());
    assert!(matches!(pair.ends[0].error, Some(LinkError::TooLong(_))));
}

#[test]
fn both_ends_report_a_wrong_secret() {
    let mut pair = Pair::new(["a", "b"]);
    pair.run_until(|ends| ends.iter().all(|end| end.error.is_some()));
    for end in pair.ends {
        assert!(matches!(end.error, Some(LinkError::Handshake(handshake::Error::WrongSecret))));
        assert_eq!(end.remote, None);
    }
}

#[test]
fn the_poller_wakes_for_each_new_deadline_and_does_not_spin() {
    let (mut poller, mut events) = (Poller::new().unwrap(), Vec::new());
    for _ in 0..20 {
        let until = boot_nanos() + 300_000;
        let mut waits = 0;
        while boot_nanos() < until {
            poller.wait(until, &mut events).unwrap();
            waits += 1;
        }
        assert!(waits <= 2 && events.is_empty());
    }
}

/// Makes the kernel refuse this thread any choice of congestion control, as it refuses one that is
/// not in `net.ipv4.tcp_allowed_congestion_control`.
fn disallow_congestion_controls() {
    use seccompiler::{
        BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
        SeccompRule,
    };
    let option = [(1, libc::IPPROTO_TCP), (2, libc::TCP_CONGESTION)].map(|(argument, value)| {
        SeccompCondition::new(argument, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value as u64)
            .unwrap()
    });
    let filter = SeccompFilter::new(
        [(libc::SYS_setsockopt, vec![SeccompRule::new(option.into()).unwrap()])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EPERM as u32),
        std::env::consts::ARCH.try_into().unwrap(),
    );
    seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
}

#[test]
fn both_ends_have_reno_from_the_start() {
    let listener = listen(([127, 0, 0, 1], 0).into(), None).unwrap();
    listener.set_nonblocking(false).unwrap();
    let address = listener.local_addr().unwrap();
    let dialer = tuned_socket(address).unwrap();
    dialer.connect(&address.into()).unwrap();
    for end in [listener.accept().unwrap().0, dialer.into()] {
        assert_eq!(rustix::net::sockopt::tcp_congestion(end).unwrap(), "reno");
    }
}

/// The algorithm of a socket that has sent a few bytes, whose first try may have been dropped.
fn congestion_control_after(loss: bool) -> String {
    let listener = listen(([127, 0, 0, 1], 0).into(), None).unwrap();
    listener.set_nonblocking(false).unwrap();
    let (address, mut congestion) = (listener.local_addr().unwrap(), Congestion::default());
    let sender = tuned_socket(address).unwrap();
    sender.connect(&address.into()).unwrap();
    let mut receiver = Socket::from(listener.accept().unwrap().0);
    let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    loss.then(|| receiver.attach_filter(&[drop_all]).unwrap());
    congestion.tend(&sender, 0);
    sender.send(b"lost").unwrap();
    // The kernel may put the packet off, so it must be seen to have been dropped.
    while loss && drops(&receiver) == 0 {
        std::thread::yield_now();
    }
    loss.then(|| receiver.detach_filter().unwrap());
    receiver.read_exact(&mut [0; 4]).unwrap();
    // The answer brings the acknowledgement.
    receiver.send(b"!").unwrap();
    (&sender).read_exact(&mut [0]).unwrap();
    congestion.tend(&sender, 1_000_000_000);
    rustix::net::sockopt::tcp_congestion(&sender).unwrap()
}

fn drops(socket: &Socket) -> u32 {
    let mut counts = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let (fd, place) = (socket.as_raw_fd(), counts.as_mut_ptr().cast());
    let mut length = size_of_val(&counts) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `counts`, and both outlive the call.
    let status =
        unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, place, &mut length) };
    assert_eq!(status, 0);
    counts[libc::SK_MEMINFO_DROPS as usize]
}

#[test]
fn a_link_takes_bbr_once_it_has_lost_a_packet_if_the_host_allows_that() {
    let other = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let best = rustix::net::sockopt::set_tcp_congestion(other, "bbr").map_or("reno", |()| "bbr");
    assert_eq!([false, true].map(congestion_control_after), ["reno", best]);
}

#[test]
fn a_host_that_disallows_reno_has_links_all_the_same() {
    let restricted = || {
        disallow_congestion_controls();
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(rustix::net::sockopt::set_tcp_congestion(&socket, "reno").is_err());
        let mut pair = Pair::established();
        pair.ends[1].connection.send(&framed(b"hello")).unwrap();
        pair.run_until(|ends| ends[0].frames == [b"hello"]);
    };
    std::thread::spawn(restricted).join().unwrap();
}

#[test]
fn a_part_of_a_frame_stays_with_its_connection_while_others_share_the_buffers() {
    let mut pair = Pair::established();
    for round in 0..20 {
        let (cut, whole) = (round % 2, 1 - round % 2);
        let [long, short] = [vec![round as u8; 5000], vec![!round as u8; 100]];
        let stream = [framed(&short), framed(&long)].concat();
        pair.ends[whole].connection.send(&stream[..2000]).unwrap();
        pair.run_until(|ends| ends[cut].frames.len() == 1);
        pair.ends[cut].connection.send(&framed(&short)).unwrap();
        pair.run_until(|ends| ends[whole].frames.len() == 1);
        pair.ends[whole].connection.send(&stream[2000..]).unwrap();
        pair.run_until(|ends| ends[cut].frames.len() == 2);
        assert!(std::mem::take(&mut pair.ends[whole].frames) == [&short[..]]);
        assert!(std::mem::take(&mut pair.ends[cut].frames) == [short, long]);
    }
}

#[test]
fn what_the_other_end_has_no_room_for_is_undelivered_until_it_reads() {
    let mut pair = Pair::established();
    // The first frame takes proofs of the secrets along, and the reply acknowledges those.
    assert!(pair.carries(1) && pair.carries(0));
    let (frame, dialer) = (framed(&vec![0; frame::MAX_BODY]), &mut pair.ends[1].connection);
    let mut frames = 0;
    while dialer.backlog() == 0 {
        dialer.send(&frame).unwrap();
        frames += 1;
    }
    // A record of 64 KiB has 20 bytes of header and tag. On a busy host nothing may be acknowledged yet.
    let sent = frames * (frame.len() + 20 * frame.len().div_ceil((64 << 10) - 20));
    assert!((dialer.backlog() + 1..=sent).contains(&dialer.undelivered().unwrap()));
    pair.run_until(|ends| ends[0].frames.len() == frames);
    // The reply carries the last acknowledgement.
    pair.ends[0].connection.send(&framed(&[])).unwrap();
    pair.run_until(|ends| ends[1].frames.len() == 1);
    assert_eq!(pair.ends[1].connection.undelivered(), Some(0));
}
