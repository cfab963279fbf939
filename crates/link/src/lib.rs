//! The operating system's side of a link: authenticated, encrypted and framed TCP connections that never
//! block, an event loop's wait, the clocks, and the cluster secret.

mod arrivals;
pub mod buffers;
pub mod clock;
mod codec;
mod congestion;
mod connection;
mod handshake;
mod heap;
mod inbox;
mod listen;
mod load;
mod names;
mod poller;
mod reach;
mod records;
mod secret;
mod slice;
mod spin;
mod tls;
mod trust;

pub use arrivals::{Arrivals, Chore};
pub use codec::{Codec, LinkError};
pub use congestion::{Congestion, tune, tuned_socket};
pub use connection::{Connection, Input};
pub use handshake::{Handshake, start_handshake};
pub use heap::prefault_heap;
pub use listen::{Exposed, ListenError, check_exposure, listen};
pub use load::Load;
pub use names::resolve;
pub use poller::{Poller, Ready};
pub use reach::{Unreachable, check_reach, host_of, is_host_only, routes_to};
pub use secret::{Secret, SecretError, random};
pub use slice::ask_for_short_slices;
pub use spin::Spin;
