# O7. A short stall makes the outcome of a write late

**Found by** `FaultRunTest`, which [failed once](../the-fifth-bug-hunt.md#after-the-last-fix) at `54d807c8`, on eight cores.

**How it showed.** One of 44,522 writes had its outcome after 5.014 s, where 5 s are promised. Earlier runs on busy cores also saw 5.03 and 5.12 s.

**Cause.** A write gave up after 4.75 s, which a timer noticed up to 50 ms later. That left 200 ms for the threads that pass the outcome on to its caller, and on busy cores they can wait for longer.

**Fix.** A write gives up after 4.25 s (`Attempt.TO_END`), and is refused if it has not started after 3.5 s (`Admission.TO_START`). So one that starts late has as long as before.

**Test.** `WriteDeadlineTest#aStallJustBeforeTheDeadlineDoesNotMakeTheOutcomeLate` holds up the thread of the state for 650 ms, at each of 20 moments in the fifth second of a write. It failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A write that would have been acknowledged in that last half second now ends as `Unknown` or `Refused`, and needs a retry. In an earlier run on starved cores, about 100 more of 50,000 writes were `Unknown`.
A stall of over 0.7 s still misses the deadline, which is [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**Review.** The new test failed with the old times, at a stall at 4.35 s. In the simulator, adds, increments, removals and sets were made every 100 ms around nine kinds of fault, in three seeds each:
one or two crashes, a side of three that is cut off, a cut followed by a crash, and short cuts in a cluster of three. With the old times and the new, the same numbers of writes were acknowledged, the slowest after 3.26 s.
`RealStateTest` passed, and so did `SimulateTest` with 25 seeds of each scenario, and `state`, `entity-writes` and `two-writers` with seeds 26 to 160. So did 19 classes of the chat's tests, among them those of joins and leaves in a cut. The margin of a write was not measured on real nodes.
