# L5. A pause of 1.4 s interrupts the users that are moving

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** `shapes/faults-during-moves` failed every time with `No event or overload explains the signal MOVED`. Those clients were live again 65 to 262 ms after the pause.

**Cause.** A session's grace was 1.5 s, as long as a stall that must pass unseen. That left a move no time for its own work.

**Fix.** When the grace ends and every member is in reach, it goes on once, for 0.45 s. A session cannot tell whether another node has stalled, so this does not depend on having seen a stall.
With a member that has just been lost the grace stays 1.5 s, since a cut may have used 3 of P2's 5 s. For a cut that the session's node cannot see, the sum is 4.95 s.

**Test.** `GraceTest` shows that a session waits for 1.8 s at least, and tells within 5 s. The audit is as it was.

**What failed on the way.** Nothing.

**Cost.** A user that stays away is told 0.45 s later. A stall during a move still shows within 5 s of a member falling silent, or if the move itself takes over 0.45 s.

**Review.** With a member away, a user's restart showed after 1.5 s, however long that member had been gone. Now the grace stays that short only for 5 s after a node is lost (`Losses`), when P2's time may be running.
`GraceTest#soItDoesWhileAMemberHasBeenAwayForLong` failed before.

A node that has stopped or been killed is noticed at once, and uses up none of P2's time. So now only the loss of a node that fell silent shortens the grace (`NodeEvent.Down.hasEnded`). That spares the moves of a rolling restart.
`GraceTest#soItDoesJustAfterTheLossOfAMember` was expected to fail, and now passes. `#orJustAfterOneHasFallenSilent` shows what is left, and is expected to fail: the session waits for 1.5 s, where a stall and a move need 1.8 s.
Under load a silence has been told after 3.2 s and more, so a longer grace there would trade a needless signal for a late one.

**At full size.** **Partly fixed.** At `b6d330cc`, with 4 cores a node, the workload passed once and failed once, with 3 signals of `MOVED` that no event explains. Before, it failed three times of three, with 28, 82 and 18. We did not trace the three.
See [the runs](../past-benchmark-runs.md).

**Cures that are left.** Three were built and run, and all are in the code: the longer grace, its limit to 5 s after a loss, and its limit to silences. Two more were only thought through.
- A session could ask all its rooms for their heads when the grace ends, and wait on if all answer in the epochs that it knows. That adds requests to a recovery and time to P2's worst case, and does not help if the stalled node owns one of those rooms.
- The grace could be short only if it begins within 2 s after a silence is noticed, or just before. That would halve the time in which this can happen, and would not pass the test.

Neither helps a move that itself takes over 0.45 s. No grace can cover a move of any length, since the session must tell within 5 s. The signal is true when it comes, and nothing is lost.

**Fixed** by [forwarders](../signing-in-without-a-name.md). Posts no longer pass through a user, so its move or absence shows only if a change cannot be confirmed for 4 s. The grace is for a crash of the local forwarder, and is 1.5 s again; `Losses` and the cases of `GraceTest` that tested it are gone. `GraceTest#aUserThatStaysAwayForLongerThanAStallAndAMoveInterruptsNobody` takes their place.
