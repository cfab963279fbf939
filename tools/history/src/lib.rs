//! Records what the clients of a key-value store saw, and checks each key for strict
//! linearizability: even a write whose outcome is unknown can take effect only before its end.
//!
//! The checker shares no code with the store: it has its own model of what each operation means.
//! It passes a key only when it has found an order that explains every reply, rejects one only when
//! it has shown that there is none, and otherwise says that the key is undecided.
//!
//! ```
//! use hotshard_history::{Action, History, Operation, Options, Reply, Verdict};
//!
//! let mut history = History::default();
//! let mut record = |call, end, action, reply| {
//!     history.record(b"budget", Operation { client: 0, call, end, action, reply });
//! };
//! record(0, 1, Action::put("old"), Reply::Applied(true));
//! record(2, 3, Action::put("new"), Reply::Applied(true));
//! record(4, 5, Action::Get, Reply::Value(Some("old".into())));
//!
//! let report = history.check(&Options::default());
//! assert_eq!(report.verdict(), Verdict::Violated);
//! println!("{report}");
//! ```

mod attempts;
mod explain;
mod history;
mod lookahead;
mod model;
mod operation;
mod optional;
mod report;
mod search;
mod step;
mod translate;

pub use history::{History, LoadError, Options};
pub use operation::{Action, Condition, Expiry, FINAL_AFTER, Field, Guard, Operation, Reply};
pub use report::{Report, Verdict, Violation};
