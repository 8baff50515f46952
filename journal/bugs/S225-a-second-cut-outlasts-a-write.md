# S225. A second cut makes a write end `Unknown`, although three nodes stay in reach

**Found by** the scenario `zones`, with seed 70 and `--nodes 3` at `e2bb4b70`.

**How it showed.** A write began 10 ms after a cut had taken all its homes. A second cut 1.7 s later took one of its stand-ins. The next stand-in got the write, but did not confirm it within the 4.25 s.

**Cause.** A stand-in for all homes confirms only once every member in reach has heard that it holds such a write. It therefore waits until the streams of the second cut have ended, which takes 3 s.

**Why it is open.** To confirm sooner would let a member that is merely slow overlook an acknowledged write, as in [S60](S60-a-remove-on-a-slow-link-has-no-effect.md). To wait longer would break the 5 s of an outcome. `Unknown` is no wrong answer, and the write can be retried.

**Test.** `TwoCutsTest#itIsAcknowledgedAlthoughASecondCutTakesAStandIn`. The scenario's check is unchanged, so a rare seed fails by this.
