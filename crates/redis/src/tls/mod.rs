//! TLS on the Redis port.

mod files;
mod session;

pub use self::files::Tls;
pub use self::session::{Session, Signer};
