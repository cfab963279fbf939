//! Damage to the tables in the pool, and tables of an older pool format.

use hotshard_control::State;
use hotshard_format::cell::Cell;
use hotshard_format::checksum::{Address, Checksums};
use hotshard_format::ids::MapVersion;
use hotshard_format::record::Record;
use hotshard_format::slot::{SLOT_BYTES, Slot};
use hotshard_map::{Extent, Settings};
use hotshard_wire::verb::Verb;

use crate::dice::{Dice, MILLI, SECOND};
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
    has_checks: bool,
    is_written: bool,
}

impl World {
    fn positions(&self) -> Vec<Position> {
        let map = self.map();
        let all = map.all_shards().flat_map(|(id, row)| {
            let tables =
                Vec::from_iter(row.tables.all_replicas().filter_map(|it| self.place_of(&it)));
            (0..row.tables.bytes()).step_by(SLOT_BYTES).map(move |within| Position {
                places: Vec::from_iter(tables.iter().map(|&(s, base)| (s, base + within))),
                has_checks: map.has_checks(id)
                    && map.settings.pool_format == hotshard_format::POOL_FORMAT,
                is_written: map.is_written(id),
            })
        });
        all.collect()
    }

    fn cell(&self, (s, offset): (usize, u64)) -> Cell {
        let region = self.servers[s].as_ref().expect("it has the table").region.bytes();
        Cell::all_in(&region[offset as usize..]).next().expect("a table lies in its region")
    }

    fn change_cell(&mut self, place @ (s, offset): (usize, u64), flipped: u128) {
        let bytes = (u128::from_le_bytes(*self.cell(place).as_bytes()) ^ flipped).to_le_bytes();
        self.servers[s].iter_mut().for_each(|it| it.run(Verb::Write { offset, bytes: &bytes }));
    }

    /// Whether the bytes on the servers that are up make some key unreadable: its shard's tables were lost
    /// with a damaged tail, or its record fails its checksum in each replica there.
    pub(crate) fn lacks_a_key(&self) -> bool {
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
        map.shards.iter().any(|row| {
            let table = row.tables.replicas.iter().find_map(within_reach);
            let cells = Cell::all_in(table.map_or(&[], |it| &it[..row.tables.bytes() as usize]));
            row.tables.are_lost()
                || cells.filter_map(Cell::corrected).filter(|it| !it.is_empty()).any(is_damaged)
        })
    }

    pub(crate) fn damage_tables(&mut self, s: usize, flips: Flips, one_in: u32) {
        let is_one_server = matches!(flips, Flips::Several | Flips::Zeros | Flips::Noise);
        let s = if is_one_server { *self.faults.damaged.get_or_insert(s) } else { s };
        let excuses = &mut self.faults.excuses;
        if flips == Flips::Ruin {
            (excuses.data_lost, excuses.double_loss) = (true, true);
        }
        // How many more halves of cells the present run takes.
        let mut run = 0;
        for Position { places, has_checks, is_written } in self.positions() {
            if !has_checks || run == 0 && self.dice.below(one_in as usize) > 0 {
                continue;
            }
            let mut zeroed = 0;
            if flips == Flips::Zeros {
                let begins_halfway = run == 0 && self.dice.percent(20);
                run = if run == 0 { self.dice.spread(1, 4096) } else { run };
                for half in u32::from(begins_halfway)..2 {
                    zeroed |= u128::from(if run > 0 { u64::MAX } else { 0 }) << (64 * half);
                    run = run.saturating_sub(1);
                }
            } else if flips == Flips::Noise {
                run = if run == 0 { 2 * self.dice.spread(1, 2048) } else { run } - 2;
            } else if flips == Flips::Ruin && self.dice.percent(20) {
                zeroed = u128::MAX;
            }
            let is_hit = |place: &&(usize, u64)| match flips {
                Flips::One => place.0 == s,
                Flips::Several | Flips::Zeros | Flips::Noise => place.0 == s && places.len() == 2,
                Flips::Ruin => true,
            };
            for &place in places.iter().filter(is_hit).filter(|_| is_written || zeroed == 0) {
                let cell = self.cell(place);
                if cell.sound().is_some() || !is_written && cell == Cell::default() {
                    let flipped = match zeroed {
                        0 => flips.draw(&mut self.dice),
                        _ => u128::from_le_bytes(*cell.as_bytes()) & zeroed,
                    };
                    self.change_cell(place, flipped);
                    self.tally.add("slots damaged", 1);
                }
            }
        }
    }

    /// Stops all nodes and coordinators, and leaves the pool and the state as an older release would
    /// have. If `damaged`, some slots on which both tables agree get a flipped bit in one.
    pub(crate) fn upgrade(&mut self, damaged: bool) {
        let nodes = (0..self.setup.nodes).map(Host::Node);
        for host in nodes.chain((0..COORDINATORS).map(Host::Coordinator)) {
            self.inflict(host, Fault::Crash { down: 10 * MILLI, silent: false });
        }
        for Position { places, .. } in self.positions() {
            for &place in &places {
                let cell = self.cell(place);
                let slot = cell.corrected().or(cell.is_blank().then_some(Slot::UNUSED));
                let bare = slot.expect("at most one bit has flipped").bits();
                self.change_cell(place, u128::from_le_bytes(*cell.as_bytes()) ^ bare);
            }
            let bit = self.dice.below(128 * 8);
            if let [one, other] = places[..]
                && (damaged && self.cell(one) == self.cell(other))
                && (bit < 128 && !NEAR.contains(&bit))
            {
                let place = self.dice.pick(&[one, other]);
                self.change_cell(place, 1 << bit);
                self.tally.add("slots damaged", 1);
                self.tally.add("unchecked slots damaged", 1);
            }
        }
        let state = self.raft.state.encode();
        let ((start, settings), rest): ((([u8; 2], MapVersion), Settings), _) =
            postcard::take_from_bytes(&state).expect("the map follows the header");
        let older = postcard::to_stdvec(&(start, Settings { pool_format: 2, ..settings }));
        let state = [&older.expect("it was just read")[..], rest].concat();
        self.raft.restore(State::decode(&state).expect("only a number has changed"));
        self.tally.add("upgrades", 1);
    }
}

impl Flips {
    fn draw(self, dice: &mut Dice) -> u128 {
        let (first, gap) = (dice.below(128) as u32, 1 + dice.below(127) as u32);
        let two = (1u128 | 1 << gap).rotate_left(first);
        match self {
            Self::One => 1 << first,
            Self::Noise => u128::from(dice.any()) << 64 | u128::from(dice.any()),
            Self::Zeros => unreachable!("what zeros flip depends on the cell"),
            Self::Ruin => dice.pick(&[1 << first, two]),
            Self::Several => {
                let byte = u128::from(dice.between(1, 255)) << (first / 8 * 8);
                let three = two ^ 1 << dice.below(128);
                dice.pick(&[1 << first, two, three, byte])
            }
        }
    }
}
