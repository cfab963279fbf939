//! The Redis port of real clusters: unmodified clients, a comparison with Valkey, and guards.
//!
//! These need `valkey-server`, `valkey-benchmark`, `redis-cli`, `python3` with `redis`, and `node`
//! with `ioredis` on `NODE_PATH`. `.ci/run` installs them.

mod access;
mod clients;
mod differential;
mod guards;
mod random;
mod rig;
