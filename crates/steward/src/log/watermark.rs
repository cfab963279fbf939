//! Posts the steward's [watermark](hotshard_map::Watermarks) on the memory servers.
//!
//! A reader that meets a fresh slot looks for the watermark on that table's [board](Watermarks::board), so there it is posted at
//! once, or on the table's own server if the board is late. Any other post only joins a frame that leaves anyway, such as an idle link's heartbeat.

use std::time::Duration;

use hotshard_channel::pace::Every;
use hotshard_context::Context;
use hotshard_context::purpose::Purpose;
use hotshard_format::ids::ServerId;
use hotshard_map::Watermarks;
use hotshard_wire::region;
use hotshard_wire::verb::Verb;

/// A post is repeated this often, since it may have been lost, damaged or overwritten by a former life's.
const AGAIN: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Place {
    server: ServerId,
    posted: u64,
    /// The highest version that has been swapped into a table there.
    swapped: u64,
    again: Every,
}

#[derive(Default)]
pub struct Poster {
    /// In the order of the servers.
    places: Vec<Place>,
}

impl Poster {
    #[inline]
    fn place(&mut self, server: ServerId) -> &mut Place {
        let at = self.places.binary_search_by_key(&server, |it| it.server).unwrap_or_else(|at| {
            self.places.insert(at, Place { server, ..Place::default() });
            at
        });
        &mut self.places[at]
    }

    #[inline]
    pub fn note_swap(&mut self, server: ServerId, version: u64) {
        let place = self.place(server);
        place.swapped = place.swapped.max(version);
    }

    /// Runs just before the pool's frames leave.
    pub fn post(&mut self, ctx: &mut Context) {
        if ctx.seat.0 >= region::WATERMARK_SEATS {
            return;
        }
        if !self.places.iter().map(|place| &place.server).eq(ctx.map.servers.keys()) {
            self.places.retain(|place| ctx.map.servers.contains_key(&place.server));
            ctx.map.servers.keys().for_each(|&server| _ = self.place(server));
        }
        for nth in 0..self.places.len() {
            let Place { server, posted, swapped, .. } = self.places[nth];
            let board = (posted < swapped).then(|| Watermarks::board(&ctx.map, server));
            if let Some(board) = board.filter(|it| *it != server && ctx.pool.is_prompt(*it)) {
                self.places[nth].swapped = 0;
                self.note_swap(board, swapped);
            }
        }
        let bytes = Watermarks::post(&ctx.map, ctx.me, ctx.watermark);
        let write = [Verb::Write { offset: region::watermark(ctx.seat.0), bytes: &bytes }];
        for place in &mut self.places {
            let (server, is_new) = (place.server, place.posted < ctx.watermark);
            let is_due = is_new && place.posted < place.swapped
                || ctx.pool.has_frame(server) && (place.again.due(ctx.now, AGAIN) || is_new);
            if is_due && ctx.pool.send(server, &write, Purpose::Post) {
                place.posted = ctx.watermark;
            }
        }
    }
}
