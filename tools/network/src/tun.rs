//! A device whose far end is this process.

use std::ffi::c_char;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;

/// Adds a queue to the device `uplink` of this thread's host, which the first one creates. The kernel
/// spreads connections over the queues, and answers each on the queue that it came by.
pub fn open_queue() -> io::Result<File> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    let mut ifr_name = [0; libc::IFNAMSIZ];
    ifr_name.iter_mut().zip(b"uplink").for_each(|(to, byte)| *to = *byte as c_char);
    let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE;
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_flags: flags as i16 };
    let mut request = libc::ifreq { ifr_name, ifr_ifru };
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the request has the type that the first call reads and writes, and outlives it. The
    // second takes a number.
    let failed = unsafe {
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) != 0
            || libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(file) }
}
