//! A running count of the live data, which surveys correct.

/// What the live data has grown by since this coordinator began to count, in bytes.
#[derive(Debug, Default)]
pub(crate) struct Growth {
    total: i64,
    /// The total when the newest survey began.
    begun: i64,
    /// The live data when the total was zero, once a survey has shown that, and by how much the last
    /// one may be off.
    start: Option<i64>,
    pub blur: u64,
}

impl Growth {
    pub fn add(&mut self, bytes: i64) {
        self.total = self.total.saturating_add(bytes);
    }

    pub fn survey_began(&mut self) {
        self.begun = self.total;
    }

    /// A walk sees any part of what changes while it goes on, and a bulk load can change much. So a
    /// survey corrects the running count only as far as it is sure to be wrong.
    pub fn surveyed(&mut self, live_bytes: u64) {
        let [least, most] = [self.begun.max(self.total), self.begun.min(self.total)]
            .map(|seen| live_bytes as i64 - seen);
        let guess = self.start.unwrap_or(if least > 0 { least.midpoint(most) } else { 0 });
        (self.start, self.blur) = (Some(guess.clamp(least, most)), least.abs_diff(most) / 2);
    }

    pub fn is_surveyed(&self) -> bool {
        self.start.is_some()
    }

    /// Before the first survey, this is the least that can be live.
    pub fn live_bytes(&self) -> i64 {
        self.start.unwrap_or(0) + self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_survey_that_saw_all_of_a_load_counts_none_of_it_twice() {
        let mut growth = Growth::default();
        growth.survey_began();
        growth.add(100);
        growth.surveyed(100);
        assert_eq!(growth.live_bytes(), 100);
    }

    #[test]
    fn a_load_is_counted_in_full_before_any_survey_and_after_one_that_saw_little_of_it() {
        let mut growth = Growth { total: 100, ..Growth::default() };
        assert_eq!(growth.live_bytes(), 100);
        for seen in [0, 10, 0] {
            let before = growth.total;
            growth.survey_began();
            growth.total += 100;
            growth.surveyed((before + seen) as u64);
            assert_eq!(growth.live_bytes(), growth.total);
        }
        growth.survey_began();
        growth.surveyed(50);
        assert_eq!(growth.live_bytes(), 50);
    }
}
