//! Faults of one coordinator's disk and links, by standing in for the C library's functions.
//!
//! A test lays each fault down as a file beside that coordinator's folder.

use std::ffi::c_int;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread::{self, sleep};
use std::time::Duration;

use libc::{sockaddr, sockaddr_in, socklen_t};

use crate::group::Group;

/// The folder of the coordinator that this process is.
pub static FOLDER: OnceLock<PathBuf> = OnceLock::new();

pub fn holds(fault: &str) -> bool {
    FOLDER.get().is_some_and(|folder| folder.with_extension(fault).exists())
}

/// While this file exists, the coordinator with that folder cannot dial `address`.
pub fn refusal(folder: &Path, address: &str) -> PathBuf {
    let (_, port) = address.split_once(':').unwrap();
    folder.with_extension(format!("refused-{port}"))
}

impl Group {
    pub fn hang_disk(&self, id: usize) {
        fs::write(self.folder(id).with_extension("hung"), "").unwrap();
    }

    pub fn slow_disk(&self, id: usize) {
        fs::write(self.folder(id).with_extension("slow"), "").unwrap();
    }

    /// For a test that times something else. A process that is killed loses nothing by it.
    pub fn skip_syncs(&self, id: usize) {
        fs::write(self.folder(id).with_extension("unsynced"), "").unwrap();
    }

    /// For coordinator `id`, [`crate::names::MOVABLE_NAME`] leads to 127.0.0.2 from now on.
    pub fn mislead(&self, id: usize) {
        fs::write(self.folder(id).with_extension("misled"), "").unwrap();
    }

    pub fn lead_aright(&self, id: usize) {
        fs::remove_file(self.folder(id).with_extension("misled")).unwrap();
    }

    pub fn allow_dials(&self, id: usize, address: &str) {
        fs::remove_file(refusal(&self.folder(id), address)).unwrap();
    }

    /// Coordinator `id` can open no new connection to `address`.
    pub fn refuse_dials(&self, id: usize, address: &str) {
        fs::write(refusal(&self.folder(id), address), "").unwrap();
    }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    while holds("hung") {
        sleep(Duration::from_millis(20));
    }
    if holds("hung-once-open") && thread::current().name() == Some("hotshard-disk") {
        fs::write(FOLDER.get().unwrap().with_extension("stalled"), "").unwrap();
        while holds("hung-once-open") {
            sleep(Duration::from_millis(20));
        }
    }
    if holds("slow") {
        sleep(Duration::from_millis(300));
    }
    if holds("unsynced") {
        return 0;
    }
    // SAFETY: The call takes no pointer.
    unsafe { libc::syscall(libc::SYS_fdatasync, file) as c_int }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, to: *const sockaddr, length: socklen_t) -> c_int {
    // SAFETY: The caller gives an address of the type that its family says.
    unsafe {
        let port = || u16::from_be((*to.cast::<sockaddr_in>()).sin_port);
        if c_int::from((*to).sa_family) == libc::AF_INET && holds(&format!("refused-{}", port())) {
            *libc::__errno_location() = libc::EHOSTUNREACH;
            return -1;
        }
        libc::syscall(libc::SYS_connect, socket, to, length) as c_int
    }
}
