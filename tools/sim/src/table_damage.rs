//! Damage to the tables in the pool.

use hotshard_format::BUCKET_BYTES;
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::ShardId;
use hotshard_format::record::Record;
use hotshard_format::slot::Slot;
use hotshard_format::table::{
    CELL_BYTES, Cell, Checks, as_cell, cells_in, offset_of, positions_in,
};
use hotshard_map::Extent;
use hotshard_wire::verb::Verb;

use crate::dice::{Dice, MILLI, Nanos, SECOND};
use crate::host::{COORDINATORS, Host};
use crate::plan::{Fault, Flips, Plan, Who};
use crate::scenes::befall;
use crate::world::World;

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
            self.scenes.push(befall(dice.between(0, self.load.span), Who::AnyNode, Fault::Upgrade));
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
    checks: Checks,
    number: u32,
    is_written: bool,
}

impl World {
    fn positions(&self) -> Vec<Position> {
        let map = self.map();
        let all = map.all_shards().flat_map(|(id, row)| {
            let tables =
                Vec::from_iter(row.tables.all_replicas().filter_map(|it| self.place_of(&it)));
            let (checks, geometry) = (map.checks(id), row.tables.geometry());
            positions_in(0..geometry.buckets).map(move |number| Position {
                places: Vec::from_iter(
                    tables.iter().map(|&(s, base)| (s, base + offset_of(number))),
                ),
                checks,
                number,
                is_written: map.is_written(id),
            })
        });
        all.collect()
    }

    fn cell(&self, (s, offset): (usize, u64)) -> Cell {
        let region = self.servers[s].as_ref().expect("it has the table").region.bytes();
        as_cell(&region[offset as usize..][..CELL_BYTES])
    }

    fn put_cell(&mut self, (s, offset): (usize, u64), cell: Cell) {
        let bytes = &cell;
        self.servers[s].iter_mut().for_each(|it| it.run(Verb::Write { offset, bytes }));
    }

    /// The bytes of all tables end to end, as far as they are sound. Damage that is copied on could come
    /// back to where it once belonged, and no check can tell a cell from its own earlier content.
    fn sound_bytes(&self, positions: &[Position]) -> Vec<u8> {
        let mut bytes = Vec::new();
        for Position { places, checks, number, .. } in positions {
            let mut cells = places.iter().map(|&place| self.cell(place));
            let cell = cells.find(|cell| checks.slot(*number, cell).is_some());
            bytes.extend_from_slice(&cell.unwrap_or_default());
        }
        bytes
    }

    pub(crate) fn note_lost_slots(&mut self, now: Nanos) {
        let (map, excuses) = (self.raft.state.map(), &mut self.faults.excuses);
        for (id, _) in map.all_shards() {
            excuses.loss_is_unaccepted(id, map.is_marked(hotshard_map::Mark::LostSlots(id)), now);
        }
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
            let (table, checks) =
                (row.tables.replicas.iter().find_map(within_reach), map.checks(id));
            let cells = cells_in(table.map_or(&[], |it| &it[..row.tables.bytes() as usize]));
            let slots =
                (0..).zip(cells).filter_map(|(position, cell)| checks.corrected(position, &cell));
            row.tables.are_lost()
                || slots.filter(|it| !it.is_empty()).flat_map(Slot::parts).any(is_damaged)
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
        for Position { places, checks, number, is_written } in positions {
            let size = CELL_BYTES;
            let own = start..start + size;
            start = own.end;
            if run.end <= own.start && self.dice.below(one_in as usize) > 0 {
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
                let before = self.cell(place);
                if checks.slot(number, &before).is_none()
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
                    self.put_cell(place, cell);
                    self.tally.add("slots damaged", 1);
                }
            }
        }
    }

    /// Stops all nodes and coordinators at once, and starts them again.
    pub(crate) fn upgrade(&mut self) {
        let nodes = (0..self.setup.nodes).map(Host::Node);
        for host in nodes.chain((0..COORDINATORS).map(Host::Coordinator)) {
            self.inflict(host, Fault::Crash { down: 10 * MILLI, silent: false });
        }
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
