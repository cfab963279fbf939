//! Why a coordinator does not start, or stops.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("a cluster has 1, 3 or 5 coordinators, but {0} are listed")]
    Count(usize),
    #[error("there is no coordinator {id} in a list of {count}: ids start at 0")]
    Id { id: u64, count: usize },
    #[error("{0:?} is not of the form host:port")]
    Address(String),
    #[error("{0:?} is listed twice among the coordinators")]
    Repeated(String),
    #[error(transparent)]
    Cluster(#[from] hotshard_control::ConfigError),
    #[error(transparent)]
    Listen(#[from] hotshard_link::ListenError),
    #[error("cannot use the folder {path:?}: {cause}")]
    Folder { path: PathBuf, cause: io::Error },
    #[error("{0:?} has never taken part in a cluster, so there is nothing to vouch for")]
    NothingToVouchFor(PathBuf),
    #[error("another process has taken over this coordinator's id")]
    Replaced,
    #[error(
        "this coordinator has made another map from the log than most have; move its folder aside and start it again, and the others will fill a new one"
    )]
    Diverged,
    #[error("Raft has stopped: {0}")]
    Raft(String),
    #[error("the thread that serves nodes has stopped")]
    Desk,
    #[error(transparent)]
    Io(#[from] io::Error),
}
