//! The Redis port of real clusters: unmodified clients, a comparison with Valkey, and guards.
//!
//! The tests that need other programs are ignored, and each says which. `.ci/run` installs those, and
//! runs these tests with `--include-ignored`.

mod access;
mod budgets;
mod clients;
mod cluster_clients;
mod dashboard;
mod differential;
mod guards;
mod moving;
mod process;
mod random;
mod rig;
mod rights;
mod slow_log;
