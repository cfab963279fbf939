//! The coordinators' logic, driven through its public interface by a model of a cluster.

mod cleaning;
mod crowding;
mod distant;
mod elections;
mod failures;
mod first_tables;
mod grants;
mod late;
mod ledgers;
mod left_out;
mod model;
mod names;
mod operators;
mod placement;
mod racks;
mod readiness;
mod relapses;
mod repair;
mod room;
mod shrinking;
mod stranded;
