# D2613. Erased texts can stay on disk for hours

**Found by** calculation.

**How it shows.** The wipe is promised within 15 minutes. It may take an hour more on a spare that was cut off while its homes restarted, and hours on a node with over about 10 GB of saved state or of history from before 0.1.0.

**Cause.** A purge compacts a whole column family, for a twentieth of the time. Such a spare waits for the hourly sweep.

**Why it is open.** No fix has been tried. One is to compact only the ranges that changed.

**Test.** None. It needs that much data.
