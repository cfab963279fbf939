//! The simulator's fixed seeds, a script for each bug that it has found, and proof that it can fail.

mod campaigns;
mod cleaning;
mod clocks;
mod credit;
mod cuts;
mod damaged_logs;
mod failover;
mod feed;
mod floors;
mod frozen;
mod ids;
mod last_index;
mod links;
mod network;
mod racks;
mod reader;
mod regressions;
mod repair;
mod sabotage;
mod script;
mod seeds;
mod slow;
mod space;
mod tables;
mod untidy;
mod watermarks;
