# N44. A successor overtakes its predecessor's message for a receiver that is moving too

**Found by** a tester of processes and names, on real nodes with no fault.

**How it showed.** Each user sent `leave` to its room as it stopped, and `join` as it started. In a drain of 300 users with their rooms, 20 to 35 rooms got the new `join` before the old `leave`.

**Cause.** A successor waited only for those last sends whose holder was running. One between two runs was not waited for, so the old node's lobby and the new one's raced for its next run.

**Fix.** `LastSends` waits for such a holder too, for 2 s.

**Test.** `MovingTogetherTest#aSuccessorDoesNotOvertakeAMessageForAReceiverThatIsBetweenTwoRuns`, which failed without the fix. In the tester's run on real nodes none is now overtaken: 300 in the drain, and 302 in single moves.

**What failed on the way.** At first the 2 s were counted wrongly ([N49](N49-given-up-last-sends-follow-the-successor.md)), and were also waited for the process's own name ([N50](N50-a-note-to-its-own-name-slows-a-drain.md)).

**What is left.** The wait needs its bound. If two dead processes have last sends for each other, each successor waits for the other's start. After 2 s they start all the same, and can overtake as before. So can one whose receiver is down for over 2 s.
`#andKeepTheirOrder` shows that, and is expected to fail. A successor on the same node [keeps the order](N11-last-sends-keep-a-process-down.md) without waiting. Left to try: pass the places of the waiting sends on to the heir's node in the same way.

**Cost.** A move takes as much longer as its receivers need to start, and 2 s longer in such a circle. A drain of 1,250 such pairs took 12.5 s, since each wait keeps one of the 256 moves that a node makes at once.
