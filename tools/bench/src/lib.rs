//! The load generator behind `hotshard bench` and `hotshard demo`.
//!
//! It offers an open-loop workload to hotshard or to Valkey, checks every answer, and reports
//! latency, balance and cost. It starts its generators and servers by running its own program
//! again, so that program must be the `hotshard` command.

mod access;
mod args;
mod check;
mod demo;
mod generator;
mod hosts;
mod limits;
mod local;
mod machine;
mod observer;
mod operations;
mod plot;
mod report;
mod rig;
mod search;
mod target;
mod traffic;
mod units;
mod worker;

pub use args::Args;
pub use args::LookupRoute;
use args::Tool;
pub use demo::{DemoArgs, demo};

/// Does what `hotshard bench` was asked. A wrong answer is an error; a missed limit is not.
pub fn run(args: Args) -> anyhow::Result<()> {
    match args.tool {
        None => local::bench(&args.bench),
        Some(Tool::Generator(args)) => hosts::generate(&args),
        Some(Tool::Merge(args)) => hosts::merge(&args),
        Some(Tool::Operations(args)) => operations::run(&args),
        Some(Tool::Plot(args)) => plot::run(&args),
        Some(Tool::Worker { socket, index }) => worker::serve(&socket, index),
    }
}
