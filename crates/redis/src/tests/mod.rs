//! Tests of the whole front end over sockets, with a store that fails and reorders on request.
//! Those against a real cluster and a real Valkey are with the `hotshard` command's tests.

mod bytes;
mod client;
mod cost;
mod counting;
mod failures;
mod fake;
mod guards;
mod long_writes;
mod order;
mod parser;
mod pauses;
mod sockets;
mod stalls;
mod stopping;
mod users;
