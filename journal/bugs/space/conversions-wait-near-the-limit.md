# A pool just under its limit converts no table

Date: 2027-01-10

This is open, and no fix has been tried.

**Found by** the simulator, when we took out the excuses that a574a033 and 6db5cd8d had added. Those for wall clocks were not needed in two runs of all its tests, and stay out.

**How it showed.** Without the excuse for conversions, the first run passed. In the second, seed 130 of `the_first_seeds_pass_with_damaged_tables` ended with an ample pool that still had former tables. So that excuse is back as it was.

**Cause,** as read from `Cleaner::affordable`. A conversion is left out if it would bring the pool within 2% of its limit, while the pool is `Ample` up to the limit itself.
A fix could call such a pool crowded, or a stricter excuse could compare the live data with the limit.
