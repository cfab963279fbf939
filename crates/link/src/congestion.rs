//! How TCP is set up for short exchanges that must not wait. journal/design/lookups/transport.md has the trials.
//!
//! A link begins with Reno, which sends at once and costs least. But Reno halves its window at each lost
//! packet, so with a round trip of 2 ms and one loss in a thousand it carries only 23 MB/s. A link that
//! loses packets therefore takes BBR, which goes by the rate that it measures and keeps queues short.
//!
//! A host may refuse any of this, and its links then work with what they have.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Once;

use rustix::net::sockopt::set_tcp_congestion;
use socket2::{Domain, Socket, Type};

/// From `linux/tcp.h`. Linux has had them since 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;

/// A lost packet with none behind it is sent again only after a time-out, which is usually 200 ms
/// or more. That would be ten auctions, and most of a lease.
const LEAST_TIME_OUT_MICROS: libc::c_int = 20_000;
/// An acknowledgement must not wait so long that its packet times out.
const LONGEST_ACK_DELAY_MICROS: libc::c_int = LEAST_TIME_OUT_MICROS / 2;

/// How often a link on Reno looks for losses.
const LOOK_NANOS: u64 = 100_000_000;
/// BBR settles on the rate that a link usually needs, and then takes 100 ms to send what a short pause has
/// held up. Every 10 s it also all but stops for 200 ms, to time an empty path. Starting it afresh
/// prevents both, and on a full link it finds the rate again within a few round trips.
const RESTART_NANOS: u64 = 1_000_000_000;

/// A listener passes this on to its connections. It must come before they are made, since the kernel goes on
/// pacing a connection that began with BBR, which is some hosts' default.
pub fn tune(socket: impl AsFd) {
    _ = set_tcp_congestion(&socket, "reno");
    set(socket.as_fd(), TCP_RTO_MIN_US, LEAST_TIME_OUT_MICROS);
    set(socket.as_fd(), TCP_DELACK_MAX_US, LONGEST_ACK_DELAY_MICROS);
    // With few packets under way, as with heartbeats, the first time-outs do not double.
    set(socket.as_fd(), libc::TCP_THIN_LINEAR_TIMEOUTS, 1);
}

/// A socket from which to connect to `address`.
pub fn tuned_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    tune(&socket);
    Ok(socket)
}

/// Keeps one connection's congestion control right.
#[derive(Default)]
pub struct Congestion {
    due: u64,
    has_lost: bool,
}

impl Congestion {
    /// Call it before each write, with the boot clock's time.
    #[inline]
    pub fn tend(&mut self, socket: impl AsFd, now: u64) {
        if now >= self.due {
            self.adjust(socket.as_fd(), now);
        }
    }

    #[cold]
    fn adjust(&mut self, socket: BorrowedFd<'_>, now: u64) {
        if hotshard_wire::trial::knob(b'd') > 0 {
            set(socket, TCP_DELACK_MAX_US, hotshard_wire::trial::knob(b'd') as _);
        }
        self.has_lost = self.has_lost || has_lost(socket);
        self.due = now + if self.has_lost { RESTART_NANOS } else { LOOK_NANOS };
        // The kernel starts an algorithm afresh only in place of another.
        let restart = || ["reno", "bbr"].iter().try_for_each(|it| set_tcp_congestion(socket, it));
        if self.has_lost && restart().is_err() {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    "a link has lost packets, and this host does not allow BBR, so it may be slow; \
                     add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control"
                );
            });
            self.due = u64::MAX;
        }
    }
}

/// Whether it has sent a packet again that the other end did not turn out to have.
fn has_lost(socket: BorrowedFd<'_>) -> bool {
    // SAFETY: it has only numbers, which may be zero.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let place = (&raw mut info).cast();
    // SAFETY: the kernel writes at most `length` bytes to `info`, and both outlive the call.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length) };
    info.tcpi_total_retrans > info.tcpi_dsack_dups + info.tcpi_retrans
}

fn set(socket: BorrowedFd<'_>, option: libc::c_int, value: libc::c_int) {
    let (place, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel only reads `value`, which outlives the call.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, place, length) };
}
