//! What the front end has done, for metrics and `INFO`.

/// Counts since the start, and two gauges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Connections open now.
    pub clients: u64,
    /// Bytes that connections hold now: commands not yet run, their results, and replies not yet sent.
    pub buffered_bytes: u64,
    /// Connections accepted.
    pub accepted: u64,
    /// Connections turned away because there were too many.
    pub rejected: u64,
    /// Connections closed for being too slow, too large or malformed.
    pub dropped: u64,
    /// Wrong passwords.
    pub failed_logins: u64,
    /// Commands that their user may not run.
    pub denied: u64,
    /// Commands received.
    pub commands: u64,
    /// Commands answered with an error.
    pub errors: u64,
    /// Bytes read from clients.
    pub bytes_in: u64,
    /// Bytes written to clients.
    pub bytes_out: u64,
}
