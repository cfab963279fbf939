//! One bidder's link to one server: a request every period, open loop, and a reply to each.
//!
//! transport-trials KIND CONGESTION LANES REPLY_BYTES PERIOD_US SECONDS ROUND_TRIP_US P99_US LOSS_PERCENT MBIT LEAST_RTO_US
//! KIND is tcp, tls or quic. With a round trip of 0 the kernel's bridge carries the packets. It takes root.
use std::collections::VecDeque;
use std::io::{IoSliceMut, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hotshard_network::{Network, Paths, Wiring};
use quinn_proto as q;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Socket, Type};

const REQUEST: usize = 600;

trait Lanes {
    fn send(&mut self, lane: usize, bytes: &[u8]);
    /// Adds to `got` the bytes that each lane received.
    fn wait(&mut self, until: Instant, got: &mut [usize]);
}

struct Lane { stream: TcpStream, tls: Option<rustls::Connection>, backlog: VecDeque<u8> }
/// With `RESTART_MS` set, BBR starts afresh that often.
struct Tcp(Vec<Lane>, Vec<u8>, Instant, Option<Duration>);

impl Lane {
    fn flush(&mut self) {
        while let Some(tls) = self.tls.as_mut().filter(|it| it.wants_write()) && tls.write_tls(&mut self.stream).is_ok() {}
        while !self.backlog.is_empty() && let Ok(n) = self.stream.write(self.backlog.as_slices().0) { self.backlog.drain(..n); }
    }
}

impl Lanes for Tcp {
    fn send(&mut self, lane: usize, bytes: &[u8]) {
        let lane = &mut self.0[lane];
        if let Some(tls) = &mut lane.tls {
            tls.writer().write_all(bytes).unwrap();
            return lane.flush();
        }
        let n = if lane.backlog.is_empty() { lane.stream.write(bytes).unwrap_or(0) } else { 0 };
        lane.backlog.extend(&bytes[n..]);
    }
    fn wait(&mut self, until: Instant, got: &mut [usize]) {
        if self.3.is_some_and(|every| self.2.elapsed() >= every) {
            self.2 = Instant::now();
            for lane in &self.0 { for name in ["reno", "bbr"] { rustix::net::sockopt::set_tcp_congestion(&lane.stream, name).unwrap() } }
        }
        let owes = |it: &Lane| !it.backlog.is_empty() || it.tls.as_ref().is_some_and(|it| it.wants_write());
        let mut fds = Vec::from_iter(self.0.iter().map(|it| PollFd::new(&it.stream, if owes(it) { PollFlags::IN | PollFlags::OUT } else { PollFlags::IN })));
        _ = poll(&mut fds, Some(&Timespec::try_from(until - Instant::now()).unwrap()));
        let ready = Vec::from_iter(fds.iter().map(|it| it.revents()));
        for (nth, lane) in self.0.iter_mut().enumerate() {
            if ready[nth].contains(PollFlags::IN) && let Ok(n) = lane.stream.read(&mut self.1) {
                let Some(tls) = &mut lane.tls else { got[nth] += n; lane.flush(); continue };
                let (sealed, plain) = self.1.split_at_mut(n);
                let mut sealed = &sealed[..];
                while !sealed.is_empty() {
                    tls.read_tls(&mut sealed).unwrap();
                    tls.process_new_packets().unwrap();
                    while let Ok(n @ 1..) = tls.reader().read(plain) { got[nth] += n }
                }
            }
            lane.flush();
        }
    }
}

struct Quic { socket: UdpSocket, udp: quinn_udp::UdpSocketState, endpoint: q::Endpoint, connection: Option<(q::ConnectionHandle, q::Connection)>, backlogs: Vec<VecDeque<u8>>, opened: usize, input: Vec<u8>, output: Vec<u8> }

impl Quic {
    fn flush(&mut self) {
        let Some((handle, connection)) = &mut self.connection else { return };
        while let Some(event) = connection.poll_endpoint_events() { self.endpoint.handle_event(*handle, event).into_iter().for_each(|it| connection.handle_event(it)) }
        while connection.poll().is_some() {}
        let dials = connection.side().is_client();
        while self.opened < self.backlogs.len() && (if dials { connection.streams().open(q::Dir::Bi) } else { connection.streams().accept(q::Dir::Bi) }).is_some() { self.opened += 1 }
        for (nth, backlog) in self.backlogs.iter_mut().enumerate().take(self.opened) {
            while !backlog.is_empty() && let Ok(n) = connection.send_stream(stream(nth)).write(backlog.as_slices().0) { backlog.drain(..n); }
        }
        while let Some(it) = { self.output.clear(); connection.poll_transmit(Instant::now(), 40, &mut self.output) } {
            _ = self.udp.send((&self.socket).into(), &quinn_udp::Transmit { destination: it.destination, ecn: None, contents: &self.output[..it.size], segment_size: it.segment_size, src_ip: None });
        }
    }
}

fn stream(nth: usize) -> q::StreamId { q::StreamId::new(q::Side::Client, q::Dir::Bi, nth as u64) }

impl Lanes for Quic {
    fn send(&mut self, lane: usize, bytes: &[u8]) {
        let direct = self.connection.as_mut().filter(|_| lane < self.opened && self.backlogs[lane].is_empty());
        let n = direct.and_then(|it| it.1.send_stream(stream(lane)).write(bytes).ok()).unwrap_or(0);
        self.backlogs[lane].extend(&bytes[n..]);
    }
    fn wait(&mut self, until: Instant, got: &mut [usize]) {
        self.flush();
        let timer = self.connection.as_mut().and_then(|it| it.1.poll_timeout());
        let wait = Timespec::try_from(timer.unwrap_or(until).min(until) - Instant::now()).unwrap();
        if poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&wait)).unwrap_or(0) > 0 {
            let (mut slices, mut metas) = (Vec::from_iter(self.input.chunks_mut(1 << 16).map(IoSliceMut::new)), [quinn_udp::RecvMeta::default(); 32]);
            let (count, now) = (self.udp.recv((&self.socket).into(), &mut slices, &mut metas).unwrap_or(0), Instant::now());
            for (slice, meta) in slices.iter().zip(&metas).take(count) {
                let mut all = bytes::BytesMut::from(&slice[..meta.len]);
                while !all.is_empty() {
                    match self.endpoint.handle(now, meta.addr, None, None, all.split_to(meta.stride.min(all.len())), &mut self.output) {
                        Some(q::DatagramEvent::NewConnection(it)) => self.connection = Some(self.endpoint.accept(it, now, &mut self.output, None).unwrap()),
                        Some(q::DatagramEvent::ConnectionEvent(_, event)) => self.connection.as_mut().unwrap().1.handle_event(event),
                        _ => {}
                    }
                }
            }
        }
        let Some((_, connection)) = &mut self.connection else { return };
        if timer.is_some_and(|it| it <= Instant::now()) { connection.handle_timeout(Instant::now()) }
        while !connection.side().is_client() && connection.streams().accept(q::Dir::Bi).is_some() { self.opened += 1 }
        for nth in 0..self.opened {
            let mut stream = connection.recv_stream(stream(nth));
            let mut chunks = stream.read(true).unwrap();
            while let Ok(Some(chunk)) = chunks.next(usize::MAX) { self.output.clear(); self.output.extend(&chunk.bytes[..]); got[nth] += chunk.bytes.len() }
            _ = chunks.finalize();
        }
    }
}

fn cpu_micros() -> f64 {
    let it = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    it.tv_sec as f64 * 1e6 + it.tv_nsec as f64 / 1e3
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (kind, congestion) = (args[0].as_str(), args[1].as_str());
    let [lanes, reply, period, seconds, round_trip, p99, loss, mbit, least_rto] = std::array::from_fn(|nth| args[2 + nth].parse::<f64>().unwrap());
    let (lanes, reply, micros) = (lanes as usize, reply as usize, |it: f64| Duration::from_micros(it as u64));
    let mut network = Network::enter(if round_trip > 0.0 { Wiring::Switch { threads: 1 } } else { Wiring::Bridge }).unwrap();
    let [near, far] = [0; 2].map(|_| network.add_host().unwrap());
    let mut paths = Paths { round_trip: micros(round_trip), round_trip_p99: micros(p99), loss: 0.0 };
    _ = network.set_paths(paths);
    _ = network.change_link(near, |it| (it.rate_in, it.queue) = (Some(mbit * 1e6), micros(20_000.0)));
    let address = SocketAddr::new(Network::address(far), 7000);
    let made = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let key = || rustls::pki_types::PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let (mut client, mut server): (Box<dyn Lanes + Send>, Box<dyn Lanes + Send>) = if kind == "quic" {
        let mut transport = q::TransportConfig::default();
        transport.initial_mtu(1452).initial_rtt(micros(2000.0)).stream_receive_window((16u32 << 20).into());
        let mut acks = q::AckFrequencyConfig::default();
        acks.max_ack_delay(Some(micros(1000.0))).ack_eliciting_threshold(20u32.into());
        transport.ack_frequency_config(Some(acks));
        match congestion {
            "bbr" => transport.congestion_controller_factory(Arc::new(q::congestion::BbrConfig::default())),
            _ => transport.congestion_controller_factory(Arc::new(q::congestion::CubicConfig::default())),
        };
        let transport = Arc::new(transport);
        let mut served = q::ServerConfig::with_single_cert(vec![made.cert.der().clone()], key()).unwrap();
        served.transport_config(transport.clone());
        let end = |host, config| {
            let socket = network.within(host, || Ok(UdpSocket::bind((Network::address(host), 7000))?)).unwrap();
            rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20).unwrap();
            let udp = quinn_udp::UdpSocketState::new((&socket).into()).unwrap();
            let endpoint = q::Endpoint::new(Arc::default(), config, false, None);
            Quic { socket, udp, endpoint, connection: None, backlogs: vec![VecDeque::new(); lanes], opened: 0, input: vec![0; 32 << 16], output: Vec::new() }
        };
        let (mut client, mut config) = (end(near, None), q::ClientConfig::with_root_certificates(Arc::new(roots)).unwrap());
        config.transport_config(transport);
        client.connection = Some(client.endpoint.connect(Instant::now(), config, address, "a").unwrap());
        (Box::new(client), Box::new(end(far, Some(Arc::new(served)))))
    } else {
        let began = Instant::now();
        let open = |host| {
            let socket = network.within(host, || Ok(Socket::new(Domain::IPV4, Type::STREAM, None)?)).unwrap();
            rustix::net::sockopt::set_tcp_congestion(&socket, congestion).unwrap();
            socket.set_tcp_nodelay(true).unwrap();
            let least = least_rto as i32;
            assert_eq!(unsafe { libc::setsockopt(socket.as_raw_fd(), 6, 45, (&raw const least).cast(), 4) }, 0);
            socket
        };
        let listener = open(far);
        listener.bind(&address.into()).and_then(|()| listener.listen(64)).unwrap();
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites = vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let dialing = Arc::new(rustls::ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth());
        let serving = Arc::new(rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key()).unwrap());
        let lane = |socket: Socket, mut tls: rustls::Connection| {
            socket.set_nonblocking(true).unwrap();
            tls.set_buffer_limit(None);
            Lane { stream: socket.into(), tls: (kind == "tls").then_some(tls), backlog: VecDeque::new() }
        };
        let (near, far) = (0..lanes).map(|_| {
            let socket = open(near);
            socket.connect(&address.into()).unwrap();
            (lane(socket, rustls::ClientConnection::new(dialing.clone(), "a".try_into().unwrap()).unwrap().into()), lane(listener.accept().unwrap().0, rustls::ServerConnection::new(serving.clone()).unwrap().into()))
        }).unzip();
        let every = std::env::var("RESTART_MS").ok().map(|it| Duration::from_millis(it.parse().unwrap()));
        (Box::new(Tcp(near, vec![0; 1 << 20], began, every)), Box::new(Tcp(far, vec![0; 1 << 20], began, every)))
    };
    paths.loss = loss / 100.0;
    _ = network.set_paths(paths);
    let (began, count) = (Instant::now(), (seconds * 1e6 / period) as u32);
    let (period, end) = (micros(period), began + micros(seconds * 1e6 + 500_000.0));
    let serving = std::thread::spawn(move || {
        let (mut got, bytes) = (vec![0; lanes], vec![1; reply * 64]);
        while Instant::now() < end {
            server.wait(end, &mut got);
            for (lane, got) in got.iter_mut().enumerate() {
                while let n @ 1.. = (*got / REQUEST).min(64) { *got -= n * REQUEST; server.send(lane, &bytes[..n * reply]) }
            }
        }
        (cpu_micros(), server)
    });
    let (mut sent, mut got, mut owed, mut times, before) = (0, vec![0; lanes], vec![VecDeque::new(); lanes], Vec::new(), cpu_micros());
    while Instant::now() < end {
        while sent < count && began + period * sent <= Instant::now() {
            let lane = (0..lanes).min_by_key(|it| (owed[*it].len(), (it + sent as usize) % lanes)).unwrap();
            owed[lane].push_back(began + period * sent);
            client.send(lane, &[1; REQUEST]);
            sent += 1;
        }
        client.wait(if sent < count { began + period * sent } else { end }, &mut got);
        for (got, owed) in got.iter_mut().zip(&mut owed) {
            while *got >= reply {
                *got -= reply;
                let due = owed.pop_front().unwrap();
                times.push((due > began + micros(500_000.0)).then(|| due.elapsed()));
            }
        }
    }
    let (own, done) = (cpu_micros() - before, times.len() as f64);
    let mut times = Vec::from_iter(times.into_iter().flatten());
    times.sort();
    let at = |share: f64| times.get((times.len() as f64 * share) as usize).map_or(f64::NAN, |it| it.as_secs_f64() * 1e3);
    println!("{} {}: done {:.0}% p50 {:.2} p90 {:.2} p99 {:.2} p99.9 {:.1} ms | cpu server {:.1} bidder {:.1} us | dropped {}", args.join(" "), std::env::var("RESTART_MS").unwrap_or_default(), done / count as f64 * 100.0,
        at(0.5), at(0.9), at(0.99), at(0.999), serving.join().unwrap().0 / done, own / done, network.take_traffic().map_or(0, |it| it.dropped));
}
