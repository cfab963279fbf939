"""A node's host is suspended for 3 s, so its boot clock runs on and its monotonic clock does not.

Right: the writes that were sent to it meanwhile are refused. --control: all clocks run on.
"""

import rig
from late_write import late_write

rig.main(lambda control: late_write(lambda clocks: clocks.process.resume() if control else clocks.wake()))
