//! A cable that takes time. It is made of two tap devices, since many kernels have no `netem`.

use std::ffi::c_char;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

/// It lasts as long as the runner, and neither loses nor reorders a packet.
pub struct DelayLine {
    one_way_micros: Arc<AtomicU64>,
}

impl DelayLine {
    /// Creates the devices with these names.
    pub fn lay(ends: [&str; 2]) -> Result<Self> {
        let [near, far] = ends.map(|name| tap(name).context("cannot create a tap device"));
        let (near, far, one_way_micros) = (near?, far?, Arc::<AtomicU64>::default());
        carry(near.try_clone()?, far.try_clone()?, one_way_micros.clone());
        carry(far, near, one_way_micros.clone());
        Ok(Self { one_way_micros })
    }

    pub fn set(&self, round_trip: Duration) {
        self.one_way_micros.store(round_trip.as_micros() as u64 / 2, Relaxed);
    }
}

fn carry(mut from: File, mut to: File, micros: Arc<AtomicU64>) {
    let (send, under_way) = mpsc::channel();
    thread::spawn(move || {
        let mut packet = vec![0; 1 << 16];
        while let Ok(length) = from.read(&mut packet) {
            let due = Instant::now() + Duration::from_micros(micros.load(Relaxed));
            send.send((due, packet[..length].to_vec()))
                .expect("the other thread outlives this one");
        }
    });
    thread::spawn(move || {
        for (due, packet) in under_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // A device refuses packets until it is up.
            to.write_all(&packet).ok();
        }
    });
}

fn tap(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut ifr_name = [0; libc::IFNAMSIZ];
    ifr_name.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as c_char);
    let ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI) as i16;
    let mut request =
        libc::ifreq { ifr_name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags } };
    // SAFETY: the request has the type that this call reads and writes, and outlives it.
    match unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } {
        0 => Ok(file),
        _ => Err(io::Error::last_os_error()),
    }
}
