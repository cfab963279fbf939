//! Standard input and output for data, where a failure must not pass for success.
//!
//! Rust's own handles take a descriptor that cannot be read or written for an empty input and a
//! willing output, and its runtime opens /dev/null in place of one that is closed.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::socket_error;

/// By descriptor.
static WAS_CLOSED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

/// The loader runs this before Rust's runtime starts.
#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = note_closed;

extern "C" fn note_closed() {
    for (descriptor, was_closed) in (0..).zip(&WAS_CLOSED) {
        // SAFETY: it only asks for a descriptor's flags.
        let flags = unsafe { libc::fcntl(descriptor, libc::F_GETFD) };
        was_closed.store(flags == -1, Ordering::Relaxed);
    }
}

/// Standard input or standard output as a file, which reports every error.
pub fn as_file(stream: impl AsFd) -> io::Result<File> {
    if WAS_CLOSED[stream.as_fd().as_raw_fd() as usize].load(Ordering::Relaxed) {
        return Err(io::Error::other("it is closed"));
    }
    Ok(stream.as_fd().try_clone_to_owned()?.into())
}

/// Whether a regular file is empty or ends with a line feed. It may be open only for writing.
pub fn ends_a_line(file: &File) -> io::Result<bool> {
    let Some(last) = file.metadata()?.len().checked_sub(1) else { return Ok(true) };
    let mut byte = [0];
    File::open(format!("/proc/self/fd/{}", file.as_raw_fd()))?.read_exact_at(&mut byte, last)?;
    Ok(byte == *b"\n")
}

/// Whether a pipe or a socket still holds some of what was written to it.
fn holds_any(pipe: &File) -> io::Result<bool> {
    if pipe.metadata()?.file_type().is_fifo() {
        return Ok(rustix::io::ioctl_fionread(pipe)? > 0);
    }
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request stores one integer.
    let status = unsafe { libc::ioctl(pipe.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    if status == -1 { Err(io::Error::last_os_error()) } else { Ok(bytes > 0) }
}

/// Waits until all that was written to a pipe or a socket has been read. It is a broken pipe if the reader ends first.
pub fn wait_until_read(pipe: &File) -> io::Result<()> {
    const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
    let mut has_ended = false;
    while holds_any(pipe)? {
        if has_ended {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        // With no event asked for, only the reader's end cuts this short.
        let mut watched = [PollFd::new(pipe, PollFlags::empty())];
        has_ended = retry_on_intr(|| poll(&mut watched, Some(&LOOK_EVERY)))? > 0;
    }
    // A socket drops what its reader left behind, and notes that as an error.
    match socket_error(pipe) {
        Ok(Err(_)) => Err(io::ErrorKind::BrokenPipe.into()),
        _ => Ok(()),
    }
}
