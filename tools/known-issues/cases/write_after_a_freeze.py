"""A node is frozen for 3 s with all its clocks, as a paused virtual machine is.

Right: the writes that were sent to it meanwhile are refused. --control: its clocks run on.
"""

import rig
from late_write import late_write

rig.main(lambda control: late_write(lambda clocks: clocks.process.resume() if control else clocks.thaw()))
