//! Coordinators as real processes, with real sockets, folders and signals.

mod admin;
mod disks;
mod far;
mod faults;
mod fitness;
mod five;
mod frames;
mod full_size;
mod group;
mod leadership;
mod majority;
mod measure;
#[allow(dead_code, unused_imports)]
#[path = "../../../control/tests/cluster/model/mod.rs"]
mod model;
mod names;
mod node;
mod replacement;
mod stamps;
mod stand_ins;

/// The allocator of the `hotshard` command, so that measurements hold for that. There, too, it is
/// told never to give memory back.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
