//! Keeps a late mend from landing on damage that has come back.
//!
//! A mend is a compare-and-swap, and damage such as zeros can recur after an heir has changed the slot: the ABA problem.
//! So a steward first swaps a *placeholder* in for the damage. That is damage too, and harmless however late it lands.
//! No two are alike, so a mend that expects one can only land where nothing has changed since it was read.

use hotshard_format::table::{CELL_BYTES, Cell, Checks};

use crate::Context;

const PREFIX: &[u8; CELL_BYTES / 2] = b"\0\0\0\0placeholder\0";

pub fn is_placeholder(cell: &Cell) -> bool {
    cell.starts_with(PREFIX)
}

/// Whether the cell could hold these bytes again after its slot has changed. One that shows a version cannot.
pub fn may_recur(checks: Checks, position: u32, cell: &Cell) -> bool {
    !is_placeholder(cell) && checks.corrected(position, cell).is_none()
}

impl Context {
    /// It may be sent once to each cell.
    pub fn new_placeholder(&mut self) -> Cell {
        self.damage.placeholders += 1;
        let unique = u128::from(self.me.0) << 64 | u128::from(self.damage.placeholders);
        let mut cell = Cell::default();
        cell.copy_from_slice([*PREFIX, unique.to_le_bytes()].as_flattened());
        cell
    }
}
