# R1820. A starved node yields too slowly, and then falls over

**Found by** the seventh run on thirty machines, where node 0 lost three to four of its eight cores to its host.

**Cause.** It handed over 250 rooms a second in the order of a hash table, so after 40 s it still had five sixths of its work as an owner. It kept its clients however late it was. Its queues reached a second, and its streams ended. Only three of thirty nodes could yield at once, and six were starved.

**Fix.** A drain moves the processes first that have handled the most. A yield has a pace of its own and no deadline, since a move costs the node about as much as ten posts. A sixth of the members may yield. One whose work has still waited 600 ms in 12 of 16 seconds rests in its place, and so sends its clients away.

**Test.** `DrainPaceTest#theBusiestLeaveFirst`, `YieldingTest#itIsSlowerThanADrainUntilOneBegins` and `HealthTest#oneThatStallsAlthoughItHasYieldedRestsInItsPlaceUntilItIsWell`. They were written with the fix, and not run without it. No test starves a real node until it rests.

**One run did,** when a rest still took 20 of 32 seconds. A node that needed 1.4 cores had one. It yielded after 12 s and rested after 28 s, no stream ended, and the bystanders' worst second had a p99 of 287 ms. Its own clients were seconds late until then, and the audit failed on their late signals, early `Live`s and dismissals. The benchmark has no other node for them after a dismissal that it has not planned.

**Cost.** "Busiest" goes by all that a process has ever handled, and not by its present rate.
