//! The operating system's side of a link: authenticated, framed TCP connections that never block,
//! an event loop's wait, the clocks, and the cluster secret.

pub mod buffers;
pub mod clock;
mod connection;
#[cfg(feature = "datagrams")]
mod datagrams;
mod duty;
mod heap;
mod inbox;
mod listen;
mod names;
mod poller;
mod reach;
mod secret;
mod slice;
mod spin;
mod unpaced;

pub use connection::{Connection, Input, LinkError};
#[cfg(feature = "datagrams")]
pub use datagrams::{Datagrams, RouteId};
pub use duty::Duty;
pub use heap::prefault_heap;
pub use listen::{Exposed, ListenError, check_exposure, listen};
pub use names::resolve;
pub use poller::{Poller, Ready};
pub use reach::{Unreachable, check_reach, host_of, is_host_only, routes_to};
pub use secret::{Secret, SecretError, random, start_handshake};
pub use slice::ask_for_short_slices;
pub use spin::Spin;
pub use unpaced::{ask_for_reno, unpaced_socket};
