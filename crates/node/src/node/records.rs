//! Hands each record that was read to the part that asked for it. A [patch](hotshard_format::patch) is first joined
//! with its base, unless a key queue has asked for it alone.

use hotshard_channel::pool::Unreadable;
use hotshard_context::purpose::{Purpose, Reader, Unjoined};
use hotshard_format::checksum::Address;
use hotshard_format::ids::ServerId;
use hotshard_format::record::Record;

use super::Node;

impl Node {
    #[inline]
    pub(super) fn segment_read(
        &mut self,
        reader: Reader,
        (server, at): (ServerId, Address),
        bytes: Option<&[u8]>,
    ) {
        let ctx = &mut self.ctx;
        if let Reader::ScanStart(request, attempt) = reader {
            let start = bytes.and_then(|bytes| Record::decode_start(bytes, at, &ctx.checksums));
            return self.origin.start_scanned(ctx, request, attempt, start.map(|(start, _)| start));
        }
        let read = ctx.check_record(server, at, bytes);
        // A buried patch has let go of its base, and upkeep may ask for a patch alone.
        let needs_base = || !matches!(reader, Reader::Write(_, slot) if !slot.is_patched());
        let Some((record, patch)) =
            read.ok().and_then(|it| Some((it, it.as_patch()?))).filter(|_| needs_base())
        else {
            return self.record_read(reader, read);
        };
        let (at, size) = patch.base();
        let length = size.min(ctx.map.settings.segment_bytes.saturating_sub(at.offset));
        let purpose = Purpose::Base(at, Box::new(Unjoined { reader, patch: record.into() }));
        if let Err(why) = ctx.pool.read_segment(&ctx.map, at, length, purpose) {
            self.record_read(reader, Err(why));
        }
    }

    pub(super) fn base_read(
        &mut self,
        Unjoined { reader, patch }: &Unjoined,
        (server, at): (ServerId, Address),
        bytes: Option<&[u8]>,
    ) {
        let patch = patch.get();
        let value = self.ctx.check_record(server, at, bytes).and_then(|base| {
            patch.as_patch().and_then(|it| it.applied_to(base.value)).ok_or(Unreadable::Lost)
        });
        self.record_read(*reader, value.as_deref().map(|it| patch.joined(it)).map_err(|why| *why));
    }

    #[inline]
    fn record_read(&mut self, reader: Reader, record: Result<Record<'_>, Unreadable>) {
        let (ctx, origin, steward) = (&mut self.ctx, &mut self.origin, &mut self.life.steward);
        match reader {
            Reader::Write(id, slot) => steward.record_read(ctx, id, slot, record),
            Reader::Cache(of, slot) => {
                record.into_iter().for_each(|it| steward.warmed(of, slot, it))
            }
            Reader::Lookup(request) => origin.record_read(ctx, request, record),
            Reader::LargeLookup(request, bytes) => {
                origin.large_read_ended(bytes);
                origin.record_read(ctx, request, record);
            }
            Reader::Scan(request, attempt) | Reader::ScanStart(request, attempt) => {
                origin.scanned(ctx, request, attempt, record);
            }
        }
    }
}
