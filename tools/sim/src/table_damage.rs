//! Damage to the tables in the pool, and tables of a former pool format.

use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::former::{self, FormerCell};
use hotshard_format::ids::ShardId;
use hotshard_format::layout::{Layout, padded};
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::table::{CELL_BYTES, Cell};
use hotshard_format::{BUCKET_BYTES, POOL_FORMAT};
use hotshard_map::{Extent, Tables};
use hotshard_wire::verb::Verb;

use crate::dice::{Dice, MILLI, Nanos, SECOND};
use crate::host::{COORDINATORS, Host};
use crate::plan::{Fault, Flips, Plan, Who};
use crate::scenes::befall;
use crate::world::World;

/// The bits of a slot's location that may lead to another record of the same key. Between two such
/// records, nothing can decide for a slot that has no check.
const NEAR: std::ops::Range<usize> = 43..75;

impl Plan {
    /// The same plan, in which bits also flip again and again in the tables, and mostly in records too.
    pub fn with_damaged_tables(mut self) -> Self {
        let mut dice = Dice::new(self.seed.rotate_left(16));
        // While links stay cut, the group must serve every key, also with the good replica out of reach.
        let all = [Flips::One, Flips::One, Flips::Several, Flips::Zeros, Flips::Noise, Flips::Ruin];
        let flips = if self.cuts.is_empty() { dice.pick(&all) } else { Flips::One };
        let flips =
            if flips == Flips::Noise && self.seed % 2 == 1 { Flips::Misplace } else { flips };
        let (longest_gap, mut at) =
            (dice.spread(20 * MILLI, SECOND), dice.between(0, self.load.span));
        if flips == Flips::One && dice.percent(50) {
            let upgrade = Fault::Upgrade { damaged: false };
            self.scenes.push(befall(dice.between(0, self.load.span), Who::AnyNode, upgrade));
        }
        while at < self.load.span + SECOND {
            let fault = Fault::DamageTables { flips, one_in: dice.spread(2, 200) as u32 };
            self.scenes.push(befall(at, Who::AnyServer, fault));
            if flips == Flips::Several && dice.percent(10) {
                self.scenes.push(befall(at, Who::AnyServer, Fault::Damage));
            }
            at += dice.between(MILLI, longest_gap);
        }
        self
    }
}

/// One position of a shard's tables: for each table whose server still runs, that server's number and
/// the cell's offset there.
struct Position {
    places: Vec<(usize, u64)>,
    layout: Layout,
    number: u32,
    is_written: bool,
}

impl World {
    fn positions(&self) -> Vec<Position> {
        let map = self.map();
        let all = map.all_shards().flat_map(|(id, row)| {
            let tables =
                Vec::from_iter(row.tables.all_replicas().filter_map(|it| self.place_of(&it)));
            let (layout, shape) = (map.layout(id), row.tables.shape());
            shape.positions(0..shape.buckets).map(move |number| Position {
                places: Vec::from_iter(
                    tables.iter().map(|&(s, base)| (s, base + shape.offset(number))),
                ),
                layout,
                number,
                is_written: map.is_written(id),
            })
        });
        all.collect()
    }

    fn cell(&self, layout: Layout, (s, offset): (usize, u64)) -> Cell {
        let region = self.servers[s].as_ref().expect("it has the table").region.bytes();
        padded(&region[offset as usize..][..layout.shape().cell_bytes()])
    }

    fn put_cell(&mut self, layout: Layout, (s, offset): (usize, u64), cell: Cell) {
        let bytes = layout.bytes(&cell);
        self.servers[s].iter_mut().for_each(|it| it.run(Verb::Write { offset, bytes }));
    }

    /// The bytes of all tables end to end, as far as they are sound. Damage that is copied on could come
    /// back to where it once belonged, and no check can tell a cell from its own earlier content.
    fn sound_bytes(&self, positions: &[Position]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for Position { places, layout, number, .. } in positions {
            let mut cells = places.iter().map(|&place| self.cell(*layout, place));
            let cell = cells.find(|cell| layout.sound(*number, cell).is_some());
            bytes.extend_from_slice(layout.bytes(&cell.unwrap_or_default()));
        }
        bytes
    }

    /// A former table is refused while it is alone. That is a loss only once the other is gone.
    pub(crate) fn judge_former_tables(&mut self, now: Nanos) {
        let any = |holds: fn(&Tables) -> bool| self.map().shards.iter().any(|it| holds(&it.tables));
        let is_alone = any(|tables| tables.is_former() && !tables.suffice());
        let is_lost = any(Tables::await_acceptance) && !self.faults.excuses.has_operator;
        let is_disputed = any(Tables::is_former) && self.map().shards_with_lost_slots().count() > 0;
        let mut victims = self.map_before.all_segments().filter(|(_, row)| row.state.is_victim());
        let frees =
            (is_alone || is_disputed) && victims.any(|(id, _)| self.map().segment(id).is_none());
        drop(victims);
        self.tally.add("victims freed beside a lone former table", (frees && is_alone).into());
        self.tally.add("victims freed beside a disputed slot", (frees && is_disputed).into());
        self.faults.excuses.data_lost |= is_lost;
        let (map, excuses) = (self.raft.state.map(), &mut self.faults.excuses);
        for (id, row) in map.all_shards() {
            let tables = &row.tables;
            let has_lost_slots = map.shards_with_lost_slots().any(|it| it == id);
            excuses.former_table_is_alone(id, tables.is_former() && !tables.suffice(), now);
            excuses.loss_is_unaccepted(id, tables.await_acceptance() || has_lost_slots, now);
        }
        self.tally.add("maps with a former table left alone", is_alone.into());
    }

    /// The shards in which the bytes on the servers that are up make some key unreadable: the tables were lost
    /// with a damaged tail, or its record fails its checksum in each replica there.
    pub(crate) fn shards_lacking_a_key(&self) -> Vec<ShardId> {
        let map = self.map();
        let checksums = Checksums::new(map.settings.seed);
        let within_reach = |replica: &Extent| {
            let (s, base) = self.place_of(replica).filter(|_| map.servers[&replica.server].up)?;
            Some(&self.servers[s].as_ref()?.region.bytes()[base as usize..])
        };
        let is_damaged = |slot: Slot| {
            map.segment(slot.segment()).is_some_and(|row| {
                let at = Address { segment: slot.segment(), born: row.born, offset: slot.offset() };
                let decodes = |bytes: &[u8]| {
                    Record::decode(&bytes[at.offset as usize..], at, &checksums).is_some()
                };
                let replicas = Vec::from_iter(row.replicas.iter().filter_map(within_reach));
                !replicas.is_empty() && !replicas.into_iter().any(decodes)
            })
        };
        let lacking = map.all_shards().filter(|&(id, row)| {
            let (table, layout) =
                (row.tables.replicas.iter().find_map(within_reach), map.layout(id));
            let cells = layout.cells(table.map_or(&[], |it| &it[..row.tables.bytes() as usize]));
            let slots =
                (0..).zip(cells).filter_map(|(position, cell)| layout.legible(position, &cell));
            row.tables.are_lost() || slots.filter(|it| !it.is_empty()).any(is_damaged)
        });
        lacking.map(|(id, _)| id).collect()
    }

    pub(crate) fn damage_tables(&mut self, s: usize, flips: Flips, one_in: u32) {
        let is_one_server = !matches!(flips, Flips::One | Flips::Ruin);
        let s = if is_one_server { *self.faults.damaged.get_or_insert(s) } else { s };
        let excuses = &mut self.faults.excuses;
        if flips == Flips::Ruin {
            excuses.lose_replicas();
            excuses.double_loss = true;
        }
        let positions = self.positions();
        let source =
            if flips == Flips::Misplace { self.sound_bytes(&positions) } else { Vec::new() };
        // The present run, in the bytes of all tables end to end, and how far off a misplaced one comes from.
        let (mut run, mut shift, mut start) = (0..0, 0, 0);
        for Position { places, layout, number, is_written } in positions {
            let size = layout.shape().cell_bytes();
            let own = start..start + size;
            start = own.end;
            let is_spared = layout.checks.is_none() && flips != Flips::Misplace;
            if is_spared || run.end <= own.start && self.dice.below(one_in as usize) > 0 {
                continue;
            }
            if run.end <= own.start
                && matches!(flips, Flips::Zeros | Flips::Noise | Flips::Misplace)
            {
                let first =
                    own.start + if self.dice.percent(20) { self.dice.below(size) } else { 0 };
                let length = self.dice.spread(1, 64 << 10) as usize;
                run = first
                    ..first
                        + if self.dice.percent(50) {
                            length.next_multiple_of(size)
                        } else {
                            length
                        };
                let unit = self.dice.pick(&[1, size, size, BUCKET_BYTES as usize]);
                let (length, near) = (source.len().max(unit), self.dice.percent(50));
                let distance = unit * if near { 1 } else { 1 + self.dice.below(length / unit) };
                shift = if self.dice.percent(50) { distance } else { length - distance };
            }
            let is_wiped = flips == Flips::Ruin && self.dice.percent(20);
            let is_hit = |place: &&(usize, u64)| match flips {
                Flips::One => place.0 == s,
                Flips::Ruin => true,
                _ => place.0 == s && places.len() == 2,
            };
            for &place in places.iter().filter(is_hit) {
                let before = self.cell(layout, place);
                if layout.sound(number, &before).is_none()
                    && (is_written || before != Cell::default())
                {
                    continue;
                }
                let mut cell = before;
                let in_run = own.clone().zip(&mut cell).filter(|(at, _)| run.contains(at));
                match flips {
                    _ if is_wiped => cell = Cell::default(),
                    Flips::Zeros => in_run.for_each(|(_, byte)| *byte = 0),
                    Flips::Noise => in_run.for_each(|(_, byte)| *byte = self.dice.any() as u8),
                    Flips::Misplace => {
                        in_run.for_each(|(at, byte)| *byte = source[(at + shift) % source.len()])
                    }
                    Flips::One | Flips::Several | Flips::Ruin => {
                        flips.flip(&mut cell, &mut self.dice)
                    }
                }
                // A shift by the whole length would give a table the other's cell for the same position.
                if cell != before && (flips != Flips::Misplace || shift % source.len() != 0) {
                    self.put_cell(layout, place, cell);
                    self.tally.add("slots damaged", 1);
                    self.faults.excuses.data_lost |=
                        layout.checks.is_none() && !self.faults.excuses.has_operator;
                }
            }
        }
    }

    pub(crate) fn stray_from_outgrown(&mut self, s: usize) {
        let Some(server) = &self.servers[s] else { return };
        let buckets = server.region.bytes().chunks(BUCKET_BYTES as usize);
        let buckets = buckets.map(|it| it.chunks(former::CELL_BYTES).map(FormerCell::at_start));
        let cells = buckets.filter(|it| it.clone().all(FormerCell::is_sound)).flatten();
        let (mut strays, mut unused) =
            (Vec::from_iter(cells.map(FormerCell::unchecked)), Vec::new());
        for Position { places, layout, number, .. } in self.positions() {
            for place in places.into_iter().filter(|place| place.0 == s) {
                let slot = FormerCell::at_start(&self.cell(layout, place)).unchecked();
                strays.retain(|it| it.tag() != slot.tag());
                unused.extend((slot == Slot::UNUSED).then_some((layout, number, place)));
            }
        }
        for (layout, number, place) in unused {
            if let Some(nth) = strays.iter().position(|&it| layout.shape().fits(number, it)) {
                let slot = strays[nth];
                strays.retain(|it| it.tag() != slot.tag());
                self.put_cell(layout, place, layout.cell(number, slot));
                self.tally.add("strays from outgrown tables", 1);
            }
        }
    }

    /// Stops all nodes and coordinators, and lets them start as this release. Half the time the cells lose
    /// their checks, as before pool format 3. If `damaged`, some on which both tables agree are changed in one.
    pub(crate) fn upgrade(&mut self, damaged: bool) {
        let nodes = (0..self.setup.nodes).map(Host::Node);
        for host in nodes.chain((0..COORDINATORS).map(Host::Coordinator)) {
            self.inflict(host, Fault::Crash { down: 10 * MILLI, silent: false });
        }
        let are_bare = self.dice.percent(50);
        for Position { places, layout, .. } in self.positions() {
            let former = |world: &Self, place| FormerCell::at_start(&world.cell(layout, place));
            for &place in places.iter().filter(|_| are_bare) {
                let slot = former(self, place).unchecked();
                self.put_cell(layout, place, padded(&slot.to_bytes()[..size_of::<u128>()]));
            }
            let bit = self.dice.below(128 * 8);
            if let [one, other] = places[..]
                && (damaged && former(self, one) == former(self, other))
                && (bit < 160 && !(are_bare && NEAR.contains(&bit)))
            {
                let bits = match bit {
                    ..128 => former(self, one).0 ^ 1 << bit,
                    128..140 => 0,
                    140..150 => FormerCell::of(Slot::UNUSED).0,
                    _ => u128::from(self.dice.any()) << 64 | u128::from(self.dice.any()),
                };
                let place = self.dice.pick(&[one, other]);
                self.put_cell(layout, place, padded(&bits.to_le_bytes()));
                self.tally.add("slots damaged", 1);
                self.tally.add("unchecked slots damaged", 1);
            }
        }
        self.faults.pool_format = POOL_FORMAT;
        self.tally.add("upgrades", 1);
    }
}

impl Flips {
    fn flip(self, cell: &mut Cell, dice: &mut Dice) {
        const BITS: usize = 8 * CELL_BYTES;
        let first = dice.below(BITS);
        let bits = [first, (first + 1 + dice.below(BITS - 1)) % BITS, dice.below(BITS)];
        let count = match self {
            Self::Several => dice.below(4),
            Self::Ruin => 1 + dice.below(2),
            _ => 1,
        };
        bits[..count].iter().for_each(|bit| cell[bit / 8] ^= 1 << (bit % 8));
        if count == 0 {
            cell[first / 8] ^= dice.between(1, 255) as u8;
        }
    }
}
