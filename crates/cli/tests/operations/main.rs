//! What an operator does, done to real processes through the `hotshard` command.

mod appending;
mod backups;
mod bulk;
mod collisions;
mod crowding;
mod damage;
mod feed;
mod files;
mod last_index;
mod ledger;
mod library;
mod loss;
mod maintenance;
#[path = "../../../memory-server/tests/client/mod.rs"]
mod memory_client;
mod paused_load;
mod pipelines;
mod ports;
mod racks;
mod regions;
mod rolling;
mod room;
mod scanning;
mod sets;
mod settings;
mod stopping;
mod support;
mod tables;
mod transfer;
mod up;
mod upgrade;
mod watching;
