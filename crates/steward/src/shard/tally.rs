//! How many keys each page of a table has, which a steward still knows after it has dropped the page.
//!
//! Every write goes through the steward's index, so a page has to be read only once. From then on,
//! scans pass over it while it is empty, and counts always.

const UNKNOWN: u16 = u16::MAX;

pub struct Tally {
    by_page: Box<[u16]>,
    unknown_pages: u32,
    /// In the pages that are known.
    keys: u32,
}

impl Tally {
    pub fn new(pages: u32) -> Self {
        Self { by_page: vec![UNKNOWN; pages as usize].into(), unknown_pages: pages, keys: 0 }
    }

    pub fn of_page(&self, page: u32) -> Option<u32> {
        Some(self.by_page[page as usize]).filter(|&keys| keys != UNKNOWN).map(u32::from)
    }

    pub fn of_table(&self) -> Option<u32> {
        (self.unknown_pages == 0).then_some(self.keys)
    }

    pub fn learn(&mut self, page: u32, keys: u32) {
        let before = self.of_page(page);
        self.unknown_pages -= u32::from(before.is_none());
        self.keys = self.keys + keys - before.unwrap_or(0);
        self.by_page[page as usize] = keys as u16;
    }

    pub fn forget(&mut self, page: u32) {
        if let Some(keys) = self.of_page(page) {
            (self.keys, self.by_page[page as usize]) = (self.keys - keys, UNKNOWN);
            self.unknown_pages += 1;
        }
    }

    /// Follows the change of a slot, given whether it held a key before and holds one now.
    #[inline]
    pub fn follow(&mut self, page: u32, before: bool, now: bool) {
        if before != now
            && let Some(keys) = self.of_page(page)
        {
            self.learn(page, keys + u32::from(now) - u32::from(before));
        }
    }
}
