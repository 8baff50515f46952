# W281. A join or leave starves while its user keeps moving

**Found by** running 203 test classes three at a time on two cores, to see which have little time to spare. Two failed. The other, `JoinInACutTest`, lacked the CPU for its 200,000 writes.

**How it shows.** `MovingTest#joinsAndLeavesDuringMovesAreDoneInOrder` moves a user 20 ms after each move. Alone on two cores it passed 4 runs of 4. Two copies on those cores failed 6 of 6, with `Unconfirmed(TIMEOUT)`. That is no wrong answer.

**Cause**, by reading. At each successor a `Change` starts over: the session finds the user, opens, proposes, and is asked whether the change is still open. On a slow machine the user has left again by then.

**What failed.** Sending the change by name still failed 10 runs of 10.

**Test.** None is marked, since it shows only on starved cores. That test was briefly given four cores. A separate model review found that this hides the bug, so it has its two again.

**Fixed** with [forwarders](../signing-in-without-a-name.md). A change now goes by name, so a move sees it through. That had failed before because the user sent itself the `Flush` of its notes by pid, which a move does not wait for.
An open draft now counts as a callback. Two copies of the unchanged test on two cores then passed 8 runs of 8. Only a drain moves a user now.
