//! The operating system's side of a link: authenticated, framed TCP connections that never block,
//! an event loop's wait, the clocks, and the cluster secret.

pub mod buffers;
pub mod clock;
mod congestion;
mod connection;
mod heap;
mod inbox;
mod listen;
mod load;
mod names;
mod poller;
mod reach;
mod secret;
mod slice;
mod spin;

pub use congestion::{Congestion, tune, tuned_socket};
pub use connection::{Connection, Input, LinkError};
pub use heap::prefault_heap;
pub use listen::{Exposed, ListenError, check_exposure, listen};
pub use load::Load;
pub use names::resolve;
pub use poller::{Poller, Ready};
pub use reach::{Unreachable, check_reach, host_of, is_host_only, routes_to};
pub use secret::{Secret, SecretError, random, start_handshake};
pub use slice::{ask_for_short_slices, follow_slice_knob};
pub use spin::Spin;
