//! `MULTI` and `EXEC`. The commands between them must all name one key, and become the steps of one
//! write to it.

use hotshard_client::{MAX_LIST_BYTES, MAX_STEPS, Write};

use super::table::Command;
use super::{Context, Handled, Refusal};
use crate::replies::{Reply, Shape};
use crate::resp::Words;

const ONE_KEY: &str = "MULTI is atomic only when all its commands name one key. Use a pipeline \
                       without a transaction (in redis-py, pipeline(transaction=False)). Values that \
                       must change together can be fields of one hash. Budgets that are such fields \
                       are charged together by HS.HSPEND key id field amount [field amount ...]";
const TOO_LONG: &str = "a transaction has at most 10,000 commands, which carry at most 1.25 MiB";
/// The least that the allocator takes for the bytes of a step or a reply.
const ALLOCATION: usize = 32;
/// A list that was made field by field has room for up to this many times its length.
const GROWTH: usize = 2;

/// The commands since `MULTI`.
#[derive(Debug, Default)]
pub struct Transaction {
    /// Whether a command is being turned into steps and a reply.
    pub is_recording: bool,
    key: Option<Vec<u8>>,
    steps: Vec<Write>,
    replies: Vec<Reply>,
    bytes: usize,
    /// The memory that its steps and replies point to.
    held: usize,
    /// Whether a command was refused, so that none will run.
    is_doomed: bool,
    /// Why, if Redis would have taken it. Some clients show only the reply to `EXEC`.
    reason: Option<&'static str>,
}

impl Transaction {
    /// About the memory that it takes, which for short commands is far more than their arguments.
    pub fn bytes(&self) -> usize {
        self.held
            + self.steps.capacity() * (size_of::<Write>() + ALLOCATION)
            + self.replies.capacity() * (size_of::<Reply>() + ALLOCATION)
    }

    pub fn doom(&mut self) {
        *self = Self { is_doomed: true, reason: self.reason, ..Self::default() };
    }

    pub fn add_step(&mut self, step: Write) {
        self.held += match &step {
            Write::Put { .. } => step.payload(),
            Write::SpendFieldsOnce { amounts, .. } => {
                step.payload() + GROWTH * size_of_val(&amounts[..]) + amounts.len() * ALLOCATION
            }
            _ => GROWTH * step.payload(),
        };
        self.steps.push(step);
    }

    pub fn add_reply(&mut self, reply: Reply) {
        self.held += GROWTH * reply.shape.bytes();
        self.replies.push(reply);
    }

    /// Counts a command in, unless it names another key or is one too many.
    fn admit(&mut self, command: &Command, words: Words<'_>) -> Result<(), Refusal> {
        if command.keys.step == 0 && !matches!(command.name, "ping" | "echo" | "time" | "select") {
            let name = command.name;
            return Err(format!("ERR Command '{name}' not allowed inside a transaction").into());
        }
        let mut keys = command.keys(words);
        let steps = (self.steps.len() + keys.len()).max(self.replies.len() + 1);
        self.bytes += words.from(1).iter().map(<[u8]>::len).sum::<usize>();
        let reason = if keys.any(|key| self.key.get_or_insert_with(|| key.to_vec()) != key) {
            ONE_KEY
        } else if steps > MAX_STEPS || self.bytes > MAX_LIST_BYTES {
            TOO_LONG
        } else {
            return Ok(());
        };
        self.reason.get_or_insert(reason);
        Err(format!("ERR {reason}").into())
    }
}

impl Context<'_> {
    /// Takes a command that follows `MULTI`. As in Redis, a fault in its arguments shows in its place
    /// in the reply to `EXEC`, and does not stop the others.
    pub(super) fn queue(&mut self, command: &Command, words: Words<'_>) {
        let ends = matches!(command.name, "exec" | "discard" | "quit" | "reset");
        let Some(transaction) = self.session.transaction.as_mut().filter(|_| !ends) else {
            return self.handle(command, words);
        };
        if let Err(refusal) = transaction.admit(command, words) {
            return self.refuse(refusal);
        }
        transaction.is_recording = true;
        self.handle(command, words);
        if let Some(transaction) = self.recording() {
            transaction.is_recording = false;
        }
        self.reply(|out| out.status("QUEUED"));
    }
}

/// `MULTI`
pub fn multi(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.session.transaction = Some(Transaction::default());
    context.ok()
}

/// `EXEC`
pub fn exec(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    let Transaction { key, steps, replies, is_doomed, reason, .. } =
        context.session.transaction.take().ok_or("ERR EXEC without MULTI")?;
    if is_doomed {
        let reason = reason.map_or(String::new(), |reason| format!(" Note that {reason}"));
        return Err(
            format!("EXECABORT Transaction discarded because of previous errors.{reason}").into()
        );
    }
    let key = key.filter(|_| !steps.is_empty());
    if let Some(key) = &key {
        context.add_write(key, Write::Atomic(steps));
    }
    let bytes = replies.iter().map(Reply::bytes).sum();
    context.expect(Shape::Transaction(replies, bytes), key.is_some().into());
    Ok(())
}

/// `DISCARD`
pub fn discard(context: &mut Context<'_>, _: Words<'_>) -> Handled {
    context.session.transaction.take().ok_or("ERR DISCARD without MULTI")?;
    context.ok()
}
