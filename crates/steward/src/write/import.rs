//! Keeps the writes of an [import](hotshard_map::Import) and those of clients apart.

use hotshard_context::Context;
use hotshard_format::write::Write;
use hotshard_map::Proposal;

/// Whether the write may apply by this map. A client's write that may not asks for the import's end, and its origin
/// sends it again. No later map of this steward or an heir then lets the import write.
#[inline]
pub fn admits(ctx: &mut Context, write: &Write) -> bool {
    let import = ctx.map.globals.import;
    match write.import() {
        None if import.run.is_none() || write.only_reads() => true,
        None => {
            let end = Proposal::EndImport(import.changed);
            ctx.proposals.extend(Some(end).filter(|end| !ctx.proposals.contains(end)));
            false
        }
        run => run == import.run,
    }
}
