//! What a reader of a log has from one replica, and what those bytes show.

use hotshard_format::batch::{HEAD, Stamped, Stored, Unreadable};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::footer::{FOOTER, Footer};
use hotshard_format::ids::ServerId;
use hotshard_format::record::Record;
use hotshard_map::Extent;
use hotshard_wire::frame::MAX_BODY;
use hotshard_wire::verb::Verb;

use super::correct::Corrector;
use crate::Context;
use crate::purpose::Purpose;
use crate::tokens::Reply;

/// The first read in a segment, which may well be an empty spare, and the longest read.
pub const CHUNKS: (u32, u32) = (4 << 10, 256 << 10);

/// What one replica has at an address.
pub enum Sight {
    /// A batch whose head and trailer are good.
    Batch(Stored),
    /// A batch was written there, and its head or trailer is damaged.
    Flawed,
    /// No sign that a batch was written there or after.
    Blank,
}

/// What is known of the place where a batch is looked for.
#[derive(Clone, Copy)]
pub struct Place {
    pub at: Address,
    /// The bytes from there to the end.
    pub room: u32,
    /// How far to search for a sign of a batch, unless one is known to have been written there.
    pub reach: Option<u32>,
    /// The segment's writer stamps its heads, so the length in any other is not worth following.
    pub is_stamped: bool,
}

/// The number of bytes from the address on that must be read first.
pub struct Wanting(pub u32);

pub struct Replica {
    pub server: ServerId,
    /// Where it lies there. A stub may take its place on the same server.
    start: u64,
    /// The offset in the segment at which `bytes` begin.
    from: u32,
    bytes: Vec<u8>,
    /// The read of what follows `bytes`.
    reply: Option<Reply>,
    /// The zeros that follow that reply, for what a stub leaves out.
    padding: u32,
    /// Where a batch is known to have been written before `bytes` were read.
    written: Option<u32>,
    /// The segment's footer, once its place has been read.
    footer: Option<Option<Footer>>,
    footer_reply: Option<Reply>,
}

impl Replica {
    pub fn new(Extent { server, offset: start }: Extent) -> Self {
        Self {
            server,
            start,
            from: 0,
            bytes: Vec::new(),
            reply: None,
            padding: 0,
            written: None,
            footer: None,
            footer_reply: None,
        }
    }

    pub fn is_in_map(&self, ctx: &Context, at: Address) -> bool {
        ctx.replica(self.server, at).is_some_and(|it| it.offset == self.start)
    }

    pub fn footer(&self) -> Option<Footer> {
        self.footer.flatten()
    }

    /// The same, if its place has been read.
    pub fn read_footer(&self) -> Result<Option<Footer>, Wanting> {
        self.footer.ok_or(Wanting(0))
    }

    pub fn forget_footer(&mut self) {
        (self.footer, self.footer_reply) = (None, None);
    }

    pub fn has_bytes(&self) -> bool {
        !self.bytes.is_empty()
    }

    /// Takes in the replies that have come, and says whether one is still awaited.
    pub fn is_reading(&mut self, ctx: &Context, at: Address) -> bool {
        if let Some(bytes) = self.footer_reply.as_ref().and_then(Reply::get) {
            let at = Footer::address(at, ctx.map.settings.segment_bytes);
            self.footer = (!bytes.is_empty()).then(|| Corrector::footer(bytes, at, &ctx.checksums));
            self.footer_reply = None;
        }
        if let Some(bytes) = self.reply.as_ref().and_then(Reply::get) {
            self.bytes.extend_from_slice(bytes);
            if !bytes.is_empty() {
                self.pad();
            }
            self.reply = None;
        }
        self.reply.is_some() || self.footer_reply.is_some()
    }

    fn pad(&mut self) {
        self.bytes.resize(self.bytes.len() + self.padding as usize, 0);
    }

    /// The bytes that are at hand from `at` on.
    pub fn window(&self, at: Address) -> &[u8] {
        let skipped = at.offset.checked_sub(self.from);
        skipped.and_then(|skipped| self.bytes.get(skipped as usize..)).unwrap_or_default()
    }

    pub fn exactly(&self, at: Address, length: u32) -> Result<&[u8], Wanting> {
        self.window(at).get(..length as usize).ok_or(Wanting(length))
    }

    /// Reads at `most` so many bytes toward having `length` from `at` on, and returns how many it asked for.
    pub fn fetch(&mut self, ctx: &mut Context, at: Address, length: u32, most: u32) -> u32 {
        let kept = self.window(at).len();
        self.bytes.drain(..self.bytes.len() - kept);
        self.from = at.offset;
        let length = length.saturating_sub(kept as u32).min(most);
        let next = at.plus(kept as u32);
        self.padding = ctx.past_stub(self.server, next, length);
        self.reply = self.read(ctx, next, length - self.padding);
        if self.padding == length && length > 0 {
            self.pad();
            ctx.wake_at(ctx.now);
        }
        if self.reply.is_some() { length } else { 0 }
    }

    /// Reads the footer of the segment that `at` is in, unless it has.
    pub fn fetch_footer(&mut self, ctx: &mut Context, at: Address) {
        if self.footer.is_none() {
            let at = Footer::address(at, ctx.map.settings.segment_bytes);
            self.footer_reply = self.read(ctx, at, FOOTER as u32);
        }
    }

    fn read(&self, ctx: &mut Context, at: Address, length: u32) -> Option<Reply> {
        let offset = ctx.replica_offset(self.server, at).filter(|_| length > 0)?;
        let reply = Reply::default();
        let purpose = Purpose::Log(reply.clone());
        ctx.pool.send(self.server, &[Verb::Read { offset, length }], purpose).then_some(reply)
    }

    pub fn look(&mut self, place: Place, checksums: &Checksums) -> Result<Sight, Wanting> {
        let Place { at, room, reach, is_stamped } = place;
        let bytes = self.window(at);
        // A batch was written in one frame.
        let longest = match is_stamped && Stamped::at_start(bytes, at, checksums).is_none() {
            true => HEAD as u32,
            false => room.min(MAX_BODY as u32),
        };
        match Stored::decode(bytes, at, checksums) {
            Ok(batch) => return Ok(Sight::Batch(batch)),
            Err(Unreadable::Short(length)) if length <= longest.into() => {
                return Err(Wanting(length as u32));
            }
            Err(_) => {}
        }
        let Some(reach) = reach.filter(|_| self.written != Some(at.offset)) else {
            return Ok(Sight::Flawed);
        };
        let is_claimed = self.read_footer()?.is_some_and(|it| at.offset < it.end);
        if !is_claimed && !shows_a_batch(self.exactly(at, reach.min(room))?, at, checksums) {
            return Ok(Sight::Blank);
        }
        // The writer may be alive, and the sign newer than the bytes that failed. So they are read again.
        self.written = Some(at.offset);
        self.bytes.clear();
        Err(Wanting(HEAD as u32))
    }
}

/// A replica takes a segment's batches in order and with no gap, so a later one is a sign too.
fn shows_a_batch(bytes: &[u8], at: Address, checksums: &Checksums) -> bool {
    let first_record = || Record::decode(bytes.get(HEAD..)?, at.plus(HEAD as u32), checksums);
    Stamped::at_start(bytes, at, checksums).is_some()
        || first_record().is_some()
        || Stamped::search(bytes, at, checksums).is_some()
}
