//! The one reader of the batches in a segment, for recoveries, decided tails, stale tables and repair.
//!
//! It reads one replica for as long as every head, trailer and record there passes its check. Where
//! one fails, which the bytes behind the last batch do too, it asks the other replica, and mends
//! the one that is damaged. A batch commits only once both replicas have it. So the log ends where
//! no replica has a whole batch and at least one shows no sign that it ever had.

mod correct;
mod replica;

use arrayvec::ArrayVec;
use hotshard_format::MAX_VALUE;
use hotshard_format::batch::{Entry, HEAD, IN_TAIL, Stamped, Stored};
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::footer::Footer;
use hotshard_format::ids::{BatchNumber, ServerId};
use hotshard_format::record::Record;
use hotshard_format::rules::{Rule, upheld};
use hotshard_format::slot::Slot;
use hotshard_map::{Map, SegmentState, Span};

use self::correct::Corrector;
use self::replica::{CHUNKS, Place, Replica, Sight, Wanting};
use crate::Context;

/// A batch whose head and trailer are good, with each record that is good in any replica.
pub struct Checked {
    pub at: Address,
    pub stored: Stored,
    pub bytes: Vec<u8>,
    /// None of its records is damaged.
    pub is_whole: bool,
}

impl Checked {
    fn new(at: Address, stored: Stored, window: &[u8], checksums: &Checksums) -> Self {
        let bytes = window[..stored.length as usize].to_vec();
        let mut batch = Self { at, stored, bytes, is_whole: false };
        batch.is_whole = batch.damaged(checksums).is_empty();
        batch
    }

    /// The record for the slot of one of its updates, unless that is damaged.
    pub fn record(&self, slot: Slot, checksums: &Checksums) -> Option<Record<'_>> {
        record_in(&self.bytes, self.at, slot, checksums)
    }

    fn damaged(&self, checksums: &Checksums) -> Vec<Slot> {
        let slots = self.stored.entries.iter().filter_map(|entry| match entry {
            Entry::Update(update) if update.slot.brings_record() => Some(update.slot),
            _ => None,
        });
        slots.filter(|&slot| self.record(slot, checksums).is_none()).collect()
    }

    /// Takes its damaged records from another replica's bytes, where those are good.
    fn merge(&mut self, other: &[u8], checksums: &Checksums) {
        for slot in self.damaged(checksums) {
            if let Some(record) = record_in(other, self.at, slot, checksums) {
                let range = slot.offset() as usize..slot.offset() as usize + record.length();
                self.bytes[range.clone()].copy_from_slice(&other[range]);
            }
        }
        self.is_whole = self.damaged(checksums).is_empty();
    }
}

fn record_in<'a>(
    batch: &'a [u8],
    at: Address,
    slot: Slot,
    checksums: &Checksums,
) -> Option<Record<'a>> {
    Record::decode(batch.get(slot.offset() as usize..)?, at.plus(slot.offset()), checksums)
}

/// What comes next in a segment.
pub enum Found {
    Batch(Checked),
    /// A batch that may have been committed, and that no replica within reach has a good head and
    /// trailer of. The reader stays there, and tries a replica that comes back.
    Damaged,
    /// The replica that answers has no sign of a batch and no footer, and is not known to have had one.
    /// It may still have been wiped. The reader stays there, and tries the other when it comes back.
    Unsure,
    /// A footer says so, or all replicas were asked.
    End,
    /// Both replicas are gone.
    Lost,
    /// The segment has left the map.
    Freed,
}

/// A replica, by its place in the reader, must be read first.
struct Need(usize, Wanting);

/// Whether a reader passes over the batches that a footer shows to be trimmed.
#[derive(Clone, Copy)]
enum Leap {
    No,
    Wanted,
    Made(Footer),
}

pub struct LogReader {
    /// Where the next batch is.
    at: Address,
    /// Where the batches are known to end, if that is known.
    known_end: Option<u32>,
    /// The batch before it has a stamp, which pool formats 1 and 2 lack.
    is_stamped: bool,
    /// It was appended together with a footer.
    had_footer: bool,
    /// Each replica is known to have been given a footer.
    is_footed: bool,
    leap: Leap,
    /// It also reads the replicas that the map comes to have.
    takes_new: bool,
    pub longest_read: u32,
    /// It reads to the footer's end at once.
    is_hurried: bool,
    /// The one to read first comes first.
    replicas: ArrayVec<Replica, 2>,
    /// While a damaged batch is being skipped: its offset, and what its heads say.
    skipping: Option<(u32, Vec<Stamped>)>,
    corrector: Corrector,
    /// The servers that were silent, and so were not asked for what was last found.
    pub unasked: ArrayVec<ServerId, 2>,
    /// The bytes that it has asked for since its owner last took this.
    pub asked_bytes: u64,
}

impl LogReader {
    /// Reads from `at` to the end of the log, from the server with the lowest `rank` if it can.
    pub fn new<R: Ord>(map: &Map, at: Address, rank: impl Fn(ServerId) -> R) -> Self {
        let extents = map.log_segment(at.segment).into_iter().flat_map(|row| &row.replicas);
        let mut replicas: ArrayVec<_, 2> = extents.copied().map(Replica::new).collect();
        replicas.sort_by_key(|replica| rank(replica.server));
        let (unasked, corrector) = Default::default();
        Self {
            at,
            known_end: None,
            is_stamped: false,
            had_footer: false,
            is_footed: map.is_footed(at.segment),
            leap: Leap::No,
            takes_new: true,
            longest_read: CHUNKS.1,
            is_hurried: false,
            replicas,
            skipping: None,
            corrector,
            unasked,
            asked_bytes: 0,
        }
    }

    /// Reads batches that both replicas are known to have been given.
    pub fn of_span(ctx: &Context, Span { segment, offset, length }: Span) -> Self {
        let born = ctx.map.segment(segment).map(|row| row.born).unwrap_or_default();
        let at = Address { segment, born, offset };
        Self::new(&ctx.map, at, |server| ctx.pool.rank(server)).until(offset + length)
    }

    /// Stops at this offset, up to which the replicas are known to have been given every batch.
    pub fn until(self, end: u32) -> Self {
        Self { known_end: Some(end), ..self }
    }

    /// Neither reads nor mends the replicas on other servers.
    pub fn among(mut self, is_chosen: impl Fn(ServerId) -> bool) -> Self {
        self.replicas.retain(|replica| is_chosen(replica.server));
        Self { takes_new: false, ..self }
    }

    /// Leaves out the segment's first batches, as far as its footer says that they are trimmed. Writes wait for
    /// the rest and each read queues anew, so those are as long as any that a link must carry.
    pub fn untrimmed(self) -> Self {
        Self { leap: Leap::Wanted, longest_read: MAX_VALUE as u32, is_hurried: true, ..self }
    }

    /// Fetches, without judging them, the untrimmed batches that one replica's footer shows so far. Their writer
    /// may be alive, but it only adds to them. It may also seem silent only because this node's port is full, and
    /// a long read would then hold up the answers to this node's appends.
    pub fn read_ahead(&mut self, ctx: &mut Context) -> Option<()> {
        self.follow_map(ctx);
        let which = *self.present(ctx)?.first()?;
        self.replicas.swap(0, which);
        let replica = &mut self.replicas[0];
        replica.fetch_footer(ctx, self.at);
        let Footer { trimmed, end, .. } = replica.footer()?;
        // Reads grow as the link delivers, as in TCP's slow start.
        let at = self.at.plus(trimmed);
        let most = ctx.pool.longest_read(replica.server).max(2 * replica.window(at).len());
        replica.fetch(ctx, at, end.saturating_sub(trimmed), most.min(MAX_VALUE) as u32);
        Some(())
    }

    /// Takes over only the batches that were read ahead. The segment may have got more since, or its first footer.
    pub fn with_batches_of(self, mut early: Self) -> Self {
        if !upheld(Rule::EndAfterFence) {
            return early;
        }
        early.replicas.iter_mut().for_each(Replica::forget_footer);
        Self { replicas: early.replicas, ..self }
    }

    /// Whether a footer says that no batch is left.
    pub fn is_at_footed_end(&self) -> bool {
        self.footers().any(|footer| footer.end <= self.at.offset)
    }

    /// The footer by which it left batches out. That holds even if its replica has gone since.
    pub fn leapt_by(&self) -> Option<Footer> {
        if let Leap::Made(footer) = self.leap { Some(footer) } else { None }
    }

    pub fn place(&self) -> Address {
        self.at
    }

    pub fn servers(&self) -> impl Iterator<Item = ServerId> {
        self.replicas.iter().map(|replica| replica.server)
    }

    /// The footers that it has found.
    pub fn footers(&self) -> impl Iterator<Item = Footer> {
        self.replicas.iter().filter_map(Replica::footer).chain(self.leapt_by())
    }

    /// Goes on, and returns nothing while it waits.
    pub fn next(&mut self, ctx: &mut Context) -> Option<Found> {
        self.next_from(ctx, |_| true)
    }

    /// The same, but it waits with the reads on a server until that is `allowed`.
    pub fn next_from(
        &mut self,
        ctx: &mut Context,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Found> {
        if ctx.map.log_segment(self.at.segment).is_none_or(|row| row.born != self.at.born) {
            return Some(Found::Freed);
        }
        self.follow_map(ctx);
        if self.replicas.is_empty() {
            return Some(Found::Lost);
        }
        let present = self.present(ctx)?;
        self.judge(ctx, &present).map_err(|need| self.fetch(ctx, need, allowed)).ok()
    }

    /// After [`Found::Damaged`], searches for the next batch, and returns nothing while it waits.
    /// Then it gives the numbers that the damaged batch may have, if nothing else was skipped.
    pub fn skip(
        &mut self,
        ctx: &mut Context,
        allowed: impl Fn(ServerId) -> bool,
    ) -> Option<Option<Vec<BatchNumber>>> {
        self.follow_map(ctx);
        let present = self.present(ctx)?;
        if self.skipping.is_none() {
            let heads = self.replicas.iter().map(|replica| replica.window(self.at));
            let heads = heads.filter_map(|head| Stamped::at_start(head, self.at, &ctx.checksums));
            self.skipping = Some((self.at.offset, heads.collect()));
            self.at = self.at.plus(8);
        }
        self.search(ctx, &present).map_err(|need| self.fetch(ctx, need, allowed)).ok()?;
        let (start, heads) = self.skipping.take()?;
        let is_alone = heads.iter().any(|head| head.length == u64::from(self.at.offset - start));
        Some(is_alone.then(|| heads.iter().flat_map(|head| head.numbers).collect()))
    }

    /// What was read from a replica that has left the map may be another segment's bytes. Repair may have
    /// put another in its place.
    fn follow_map(&mut self, ctx: &Context) {
        self.replicas.retain(|replica| replica.is_in_map(ctx, self.at));
        let row = ctx.map.log_segment(self.at.segment);
        for extent in row.into_iter().flat_map(|row| &row.replicas) {
            let is_new = self.takes_new && self.servers().all(|server| server != extent.server);
            if is_new && ctx.replica_offset(extent.server, self.at).is_some() {
                self.replicas.push(Replica::new(*extent));
            }
        }
    }

    /// The replicas to go by, unless a read of one is awaited. A silent one is left out if the
    /// other is not.
    fn present(&mut self, ctx: &Context) -> Option<ArrayVec<usize, 2>> {
        let mut silent = ctx.pool.silent(ctx.now);
        if self.servers().all(|server| silent.contains(&server)) {
            silent.retain(|&server| !ctx.pool.is_ready(server));
        }
        // What a replica is still owed would look like damage, but only to those who read a decided tail.
        let row = ctx.map.segment(self.at.segment);
        if row.is_some_and(|row| !matches!(row.state, SegmentState::Open(_))) {
            silent.extend(self.servers().filter(|&server| ctx.map.owes(self.at.segment, server)));
        }
        self.unasked = self.servers().filter(|server| silent.contains(server)).collect();
        let mut present = ArrayVec::new();
        for (which, replica) in self.replicas.iter_mut().enumerate() {
            if !self.unasked.contains(&replica.server) {
                (!replica.is_reading(ctx, self.at)).then(|| present.push(which))?;
            }
        }
        (!present.is_empty() || self.replicas.is_empty()).then_some(present)
    }

    fn room(&self, ctx: &Context) -> u32 {
        self.known_end.unwrap_or(ctx.map.settings.segment_bytes).saturating_sub(self.at.offset)
    }

    fn fetch(
        &mut self,
        ctx: &mut Context,
        Need(which, Wanting(length)): Need,
        allowed: impl Fn(ServerId) -> bool,
    ) {
        let is_under_way = self.at.offset > 0 || self.known_end.is_some();
        let is_first = self.servers().take(which).all(|server| self.unasked.contains(&server));
        let footer = self.replicas[which].footer().filter(|_| self.is_hurried);
        let footed = footer.map(|it| it.end.saturating_sub(self.at.offset));
        let ahead = match footed {
            Some(left @ 1..) if is_first => left.saturating_add(CHUNKS.0),
            _ if is_under_way && is_first && self.is_hurried => CHUNKS.1,
            _ if is_under_way && is_first => CHUNKS.1.max(self.longest_read),
            _ => CHUNKS.0,
        };
        let (room, first) = (self.room(ctx), (which, 0, length.max(ahead)));
        // The other replica must show the end too, which need not take a round trip of its own.
        let is_last = |left: &u32| which == 0 && *left > 0 && ahead <= self.longest_read;
        let end = footed.filter(is_last).map(|left| (1, left, CHUNKS.0));
        for (which, skipped, length) in std::iter::once(first).chain(end) {
            let (at, length) = (self.at.plus(skipped), length.min(room.saturating_sub(skipped)));
            if let Some(replica) = self.replicas.get_mut(which)
                && allowed(replica.server)
                && !self.unasked.contains(&replica.server)
            {
                if self.known_end.is_none() {
                    replica.fetch_footer(ctx, at);
                }
                // What was read ahead must be kept until the footer says where to begin.
                if !(matches!(self.leap, Leap::Wanted) && replica.has_bytes()) {
                    let asked = replica.fetch(ctx, at, length, self.longest_read);
                    self.asked_bytes += u64::from(asked);
                }
            }
        }
    }

    fn judge(&mut self, ctx: &mut Context, present: &[usize]) -> Result<Found, Need> {
        if let Leap::Wanted = self.leap {
            self.leap_ahead(present[0])?;
        }
        let (at, room) = (self.at, self.room(ctx));
        if (room as usize) < HEAD {
            return Ok(Found::End);
        }
        // Two replicas that both show nothing need no long search. One alone does.
        for reach in [CHUNKS.0, CHUNKS.1] {
            let sought = self.known_end.is_none().then_some(reach);
            let place = Place { at, room, reach: sought, is_stamped: self.is_stamped };
            let (mut best, mut marked) = (None::<(usize, Checked)>, ArrayVec::<usize, 2>::new());
            for &which in present {
                let replica = &mut self.replicas[which];
                match replica.look(place, &ctx.checksums).map_err(|wanting| Need(which, wanting))? {
                    Sight::Blank => continue,
                    Sight::Batch(stored) if best.is_none() => {
                        let batch = Checked::new(at, stored, replica.window(at), &ctx.checksums);
                        if batch.is_whole && which == present[0] {
                            return Ok(self.pass(batch, &ctx.checksums));
                        }
                        best = Some((which, batch));
                    }
                    Sight::Batch(_) | Sight::Flawed => {}
                }
                marked.push(which);
            }
            let is_in_all = marked.len() == present.len();
            if marked.is_empty() && present.len() == 2 {
                break;
            }
            match best {
                Some((source, batch)) if is_in_all || batch.is_whole && reach == CHUNKS.1 => {
                    let batch = self.reconcile(ctx, batch, &marked)?;
                    self.replicas.swap(0, source);
                    return Ok(self.pass(batch, &ctx.checksums));
                }
                None if is_in_all => {
                    let Some(batch) = self.correct(ctx, &marked)? else {
                        return Ok(Found::Damaged);
                    };
                    let batch = self.reconcile(ctx, batch, &marked)?;
                    return Ok(self.pass(batch, &ctx.checksums));
                }
                _ => {}
            }
        }
        Ok(self.at_blank())
    }

    /// What it means that a replica shows no batch here.
    fn at_blank(&self) -> Found {
        if self.known_end.is_some() || self.is_at_footed_end() {
            return Found::End;
        }
        // What took a footer may have taken the last batches too. Unless the segment is footed, a last
        // replica may never have had one, since a recovery may have written its batches.
        let has_none = self.footers().next().is_none() && self.replicas.len() == 2;
        if self.is_footed || self.had_footer && has_none {
            Found::Damaged
        } else if self.unasked.is_empty() {
            Found::End
        } else {
            Found::Unsure
        }
    }

    fn leap_ahead(&mut self, which: usize) -> Result<(), Need> {
        let footer = self.replicas[which].read_footer().map_err(|wanting| Need(which, wanting))?;
        self.leap = Leap::No;
        if let Some(footer) = footer.filter(|footer| footer.trimmed > 0) {
            (self.at.offset, self.leap) = (footer.trimmed, Leap::Made(footer));
            (self.is_stamped, self.had_footer, self.is_footed) = (true, true, true);
        }
        Ok(())
    }

    /// Tries to make a batch of one replica's bytes, though its head or trailer is damaged in all.
    fn correct(&mut self, ctx: &Context, holders: &[usize]) -> Result<Option<Checked>, Need> {
        let (at, length) = (self.at, self.room(ctx).min(CHUNKS.1));
        for &which in holders {
            self.replicas[which].exactly(at, length).map_err(|wanting| Need(which, wanting))?;
        }
        let mut replicas = holders.iter().map(|&which| &self.replicas[which]);
        Ok(replicas.find_map(|replica| self.corrector.batch(replica, at, &ctx.checksums)))
    }

    /// Completes the batch from the replicas that were given it, and mends those.
    fn reconcile(
        &mut self,
        ctx: &mut Context,
        mut batch: Checked,
        holders: &[usize],
    ) -> Result<Checked, Need> {
        let mut copies = ArrayVec::<_, 2>::new();
        for &which in holders {
            let replica = &self.replicas[which];
            let bytes = replica.exactly(batch.at, batch.stored.length);
            copies.push((replica.server, bytes.map_err(|wanting| Need(which, wanting))?));
        }
        copies.iter().for_each(|(_, bytes)| batch.merge(bytes, &ctx.checksums));
        // Its other replica will have the record, but a recovery cannot wait for that.
        if !self.unasked.is_empty() {
            self.corrector.records(&mut batch, &ctx.checksums);
        }
        for (server, bytes) in copies {
            let mut differing = (0..bytes.len()).filter(|&at| bytes[at] != batch.bytes[at]);
            if let Some(first) = differing.next() {
                let last = differing.next_back().unwrap_or(first);
                ctx.mend(server, batch.at.plus(first as u32), &batch.bytes[first..=last]);
            }
        }
        Ok(batch)
    }

    fn pass(&mut self, batch: Checked, checksums: &Checksums) -> Found {
        self.is_stamped = Stamped::at_start(&batch.bytes, self.at, checksums).is_some();
        self.had_footer = self.is_stamped && batch.stored.number != IN_TAIL;
        self.at = self.at.plus(batch.stored.length);
        Found::Batch(batch)
    }

    /// Moves to the next head in any replica, or else to the segment's end.
    fn search(&mut self, ctx: &Context, present: &[usize]) -> Result<(), Need> {
        while let length @ 1.. = self.room(ctx).min(CHUNKS.1) {
            let mut heads = ArrayVec::<u32, 2>::new();
            for &which in present {
                let bytes = self.replicas[which].exactly(self.at, length);
                let bytes = bytes.map_err(|wanting| Need(which, wanting))?;
                heads.extend(Stamped::search(bytes, self.at, &ctx.checksums));
            }
            if let Some(&skipped) = heads.iter().min() {
                self.at = self.at.plus(skipped);
                break;
            }
            // A head may lie across the end of these bytes.
            self.at = self.at.plus(if length == CHUNKS.1 { length - HEAD as u32 } else { length });
        }
        Ok(())
    }
}

/// Reads the spans of a decided tail, a few at a time.
pub struct SpanReader {
    unread: Vec<Span>,
    readers: Vec<LogReader>,
}

impl SpanReader {
    const AT_ONCE: usize = 16;

    pub fn new(spans: &[Span]) -> Self {
        Self { unread: spans.to_vec(), readers: Vec::new() }
    }

    /// Returns a batch, in any order, or nothing while it waits. [`Found::End`] follows the last,
    /// and [`Found::Damaged`] means that no replica can give one of them any more.
    pub fn next(&mut self, ctx: &mut Context) -> Option<Found> {
        let mut which = 0;
        loop {
            if self.readers.len() < Self::AT_ONCE {
                self.readers.extend(self.unread.pop().map(|span| LogReader::of_span(ctx, span)));
            }
            let Some(reader) = self.readers.get_mut(which) else {
                return self.readers.is_empty().then_some(Found::End);
            };
            match reader.next(ctx) {
                Some(Found::End) => drop(self.readers.remove(which)),
                Some(Found::Damaged) if !reader.unasked.is_empty() => which += 1,
                Some(batch @ Found::Batch(_)) => return Some(batch),
                Some(Found::Damaged | Found::Lost | Found::Freed) => return Some(Found::Damaged),
                Some(Found::Unsure) | None => which += 1,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use hotshard_format::ids::{Incarnation, MapVersion, SegmentId};
    use hotshard_map::{Change, Extent, Segment};

    use super::*;

    #[test]
    fn a_segment_that_was_read_ahead_of_its_first_footer_does_not_pass_for_unused() {
        let (mut map, segment, born) = (Map::default(), SegmentId(0), MapVersion(3));
        let replicas = [1, 2].map(|id| Extent { server: ServerId(id), offset: 0 }).into();
        let open = Segment { born, replicas, state: SegmentState::Open(Incarnation(1)) };
        map.change(Change::Segment(segment, Some(open)));
        let reader = |map: &Map| LogReader::new(map, Address { segment, born, offset: 0 }, |id| id);
        let early = reader(&map);
        assert!(matches!(early.at_blank(), Found::End));
        map.footed.insert(segment);
        assert!(matches!(reader(&map).with_batches_of(early).at_blank(), Found::Damaged));
    }
}
