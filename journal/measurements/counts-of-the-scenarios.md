# How often the scenarios pass

Date: 2027-01-09

The scenarios had failed CI three times in a row. We ran them as CI does: a dev build, folders in memory and `--excuse-pauses`. They had eight cores of a 32-vCPU EPYC VM whose other cores built and tested all the time, or four of those to stand in for a slower machine.
No limit, step, load or seed changed.
