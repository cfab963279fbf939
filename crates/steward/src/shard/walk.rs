//! A walk over one shard's index, page by page, whether or not it is in memory.

use hotshard_context::Context;
use hotshard_context::asker::Waiter;
use hotshard_format::ids::MapVersion;

use crate::shard::ShardState;

pub enum Next {
    /// This page is in memory, and is to be visited now.
    Page(u32),
    /// This page is to be visited when it comes. The walk need not wait for that.
    Fetching(u32),
    /// The primary table is out of reach.
    Blocked,
    End,
}

#[derive(Clone, Copy, Default)]
pub struct Walk {
    /// The birth of the tables that are being walked. In others, slots are in other places.
    born: MapVersion,
    page: u32,
}

impl Walk {
    pub fn pages_left(&self, shard: &ShardState) -> u32 {
        shard.index.pages() - if self.born == shard.born { self.page } else { 0 }
    }

    /// Goes back to a page that did not come.
    pub fn rewind(&mut self, page: u32) {
        self.page = self.page.min(page);
    }

    pub fn next(&mut self, ctx: &mut Context, shard: &ShardState, waiter: Waiter) -> Next {
        let page = shard.index.pages() - self.pages_left(shard);
        let next = if page == shard.index.pages() {
            return Next::End;
        } else if shard.index.has_page(page) {
            Next::Page(page)
        } else if shard.fetch_page(ctx, page, waiter).is_ok() {
            Next::Fetching(page)
        } else {
            return Next::Blocked;
        };
        *self = Self { born: shard.born, page: page + 1 };
        next
    }
}

/// Whether a page that was asked for is here. The tables may have been replaced meanwhile.
pub fn has_come(shard: &ShardState, page: u32) -> bool {
    page < shard.index.pages() && shard.index.has_page(page)
}
