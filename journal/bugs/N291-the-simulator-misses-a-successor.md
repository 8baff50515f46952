# N291. The simulator calls a monitor late that has found a successor just after its end

**Found by** a sweep of fresh seeds: `node`, seed 50205021, with nine nodes and 14% of packets lost. **The check was wrong, and the library is unchanged.**

**How it showed.** "A monitor of `twin/1` has not fired within 5 s" of its making.

| s | |
| --- | --- |
| 63.7 | an heir makes the successor |
| 65.06 | the monitor is made, and waits for the look-up |
| 67.3 | the heir is asked, and names the successor |
| 67.8 | the heir has not won the name within a lease, and ends the successor |
| 68.05 | the answer arrives, within the monitor's 4 s, and the monitor watches that pid |
| 70.10 | the check fails |
| 70.82 | the monitor fires, 3.0 s after the death |

**Cause.** P2's 5 s run from the death, and the check counted so for every holder that had started. But it began to look at a successor only when the watcher's node had cached it. One that was dead by then had never lived, as far as it knew.

**Fix.** The history notes at each look which processes live, started or not. The limits are the same, and the seed passes on the build that it had failed on.

**Test.** `SuccessorSignalCheckTest`, which also shows that a successor that is not found excuses nothing.
