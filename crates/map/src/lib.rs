//! The map that coordinators agree on and nodes follow: who is a member, who stewards each shard,
//! and where each table and segment lies. Also the messages between nodes and coordinators.

mod acceptance;
mod bequest;
mod berth;
mod cleaning;
mod counters;
mod deltas;
mod doubts;
mod feed;
mod floor;
mod harm;
mod map;
mod marks;
mod message;
mod passed;
mod proposal;
mod restores;
mod rows;
mod stubs;
mod twin;
mod version;
mod watermark;

pub use bequest::{Bequest, BequestKind, Stranded};
pub use berth::{BadRack, Berth, Domain, Rack, Side};
pub use bytes::Bytes;
pub use cleaning::Cleaning;
pub use counters::Counters;
pub use deltas::{Deltas, Packed, PackedMap};
pub use doubts::Doubts;
pub use feed::{Border, Feed, FeedChange, FeedProposal, Item, Ledger, Topic};
pub use floor::{CIRCLE, Circle, Circles, FloorCheck};
pub use harm::{Harm, Harms};
pub use map::{Ageing, Change, Delta, Globals, Map, Settings, Space};
pub use marks::{Mark, Place};
pub use message::{
    Advice, Errand, Grant, HotKey, LastIndex, MOST_GRACE, PING, PoolLink, REDIAL_AFTER, Reach,
    Renewal, Report, SUSPECT, ShardLoad, StampWords, Strain, Survey, ToCoordinator, ToNode,
};
pub use passed::Passed;
pub use proposal::{Applicant, LEAST_SPARES, Proposal};
pub use restores::{Guard, RestoreStep, Restores, Run, overlap};
pub use rows::*;
pub use stubs::{StubChange, Stubs};
pub use twin::Twin;
pub use version::{ClusterVersion, Unsupported};
pub use watermark::{Post, Watermarks};
