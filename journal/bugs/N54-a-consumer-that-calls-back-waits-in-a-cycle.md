# N54. A consumer that calls back a passivated producer waits in a cycle

**Found by** a model review of the fix of N51, on one real node. It also shows without that fix. It probably came with the fix of N41, before which the waiting rows were dropped.

**How it showed.** A kept producer sent 100 rows of 1 MB by name, and was passivated. The consumer called it back. With a timeout of 5 s it handled one row for each failed call. With 60 s it died of `MAILBOX_OVERFLOW` after 8 rows.
Without the passivation all rows took 9 s. There was no fault. A crash of the producer did the same.

**Cause.** The successor waited for the last sends. They are too heavy to be fetched, and wait for room at the consumer, which waits for the successor. After 30 s `Ration` gives up pacing, and lets them all go.

**Fix.** After a crash or a passivation, the successor starts on the same node after a second, and keeps the places of the last sends in its own order. It did so [already](N11-last-sends-keep-a-process-down.md) for last sends that were slow for any other reason.
So the consumer finds what it would have found if the producer had stayed. Not to passivate such a process would have left crashes, and put off its `onIdle`.

**Test.** In `SlowConsumerTest`, `#andOneThatIsPassivatedBeforeTheFirstCall`, `#andOneThatIsPassivatedBetweenAllCalls`, `#andOneThatHasCrashed` and `#aSuccessorOnTheSameNodeSendsBehindTheRows` failed without the fix.
The tests of N41 and N51 that demand that a caller waits after a passivation now send their last row by pid, since only then does it still wait.

**What failed on the way.** If the successor was killed during a move, the messages for it expired while the name was held for the first run's rows. `Vigil` now reprieves them for those too (`#mailWaitsForAMoveThatWaitsForAnEarlierRunsRows`).

**The second fix.** The cycle had remained after a move, a stop or an end by the process's own wish, and if a send by pid was queued behind the rows. In all these the process now runs again on the same node (`Comeback`).
- One that has ended or was stopped does so as soon as a sender confirms that it is still waiting, since that use would start it anyway. The stop counts as done.
- A move is put off until the rows have left, if they are still there after 2 s and their receiver may be the one that waits: a sender on its node is waiting, or none has left for 10 s. A drain then tries again, and puts it off no more.
- Under the same condition, a send by pid to that receiver is no obstacle. The place of its name holds back the successor's sends to its pid too.

To pass the places on to the heir, as for [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md), would let a cut between the two nodes reorder the rows. On the same node no fault can.
In `SlowConsumerTest`, `#andOneThatIsMoved`, `#andOneWhoseNodeIsDrainedOnceTheRowsHaveLeft`, `#andOneThatIsStopped`, `#alsoByWayOfAProcessOnAThirdNode`, `#alsoIfASendByPidIsQueuedBehindTheRows` and `#andIfTheMoveWaitsForTheRowsOfAnEarlierRun` failed without it. `#andOneThatHasEndedByItsOwnWish` did not, since its kind has an idle timeout.

**What failed on the way.** At first a drain put a move off at each try. A waiting sender need not be a cycle: a consumer that only *sent* a request for each row had every new run fill the backlog again.
On three real nodes that drain had not ended after 100 s, in two runs of two. Before the second fix it took 23 s. `#aDrainEndsAlthoughTheConsumerAsksForMoreAllTheTime` failed without the bound.

**What was left.** If the new run leaves such rows again, and their consumer does call back, the drain's second try meets the cycle. `#andAlsoCallsBack` is expected to fail. The holder's node cannot tell a waiting call from a waiting send.

**Cost.** If such a successor ends while its predecessor's rows still wait, a consumer that watches it gets `NO_CONNECTION`, as one that watches the predecessor does ([N2](N2-a-normal-end-is-reported-as-no-connection.md)). That is by reading.
A move that is put off can make a drain take twice as long. It costs one more run with its hooks, after watchers have heard `Kept.MOVED`. A `moveTo` then fails unless the rows leave within its 10 s, and the process stays.
A call back waits up to 2 s for a process that is being moved, and 10 s if it comes by way of another node, so one with a shorter timeout can still fail. Nothing starts on a node that is closing, so there a call back waits until the rows are gone ([N52](N52-a-stop-drops-last-sends-for-a-half-full-node.md)).

**The last fix.** Messages leave the [outbox](../the-outbox.md) without waiting for their receiver's room, so no successor waits for a consumer, and there is no cycle. No move is put off. `SlowConsumerTest#andAlsoCallsBack` passes.
