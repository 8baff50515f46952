# N54. A consumer that calls back a passivated producer waits in a cycle

**Found by** a tester of the fix of N51, on one real node. It also shows without that fix. It probably came with the fix of N41, before which the waiting rows were dropped.

**How it showed.** A kept producer sent 100 rows of 1 MB by name, and was passivated. The consumer called it back. With a timeout of 5 s it handled one row for each failed call. With 60 s it died of `MAILBOX_OVERFLOW` after 8 rows.
Without the passivation all rows took 9 s. There was no fault. A crash of the producer did the same.

**Cause.** The successor waited for the last sends. They are too heavy to be fetched, and wait for room at the consumer, which waits for the successor. After 30 s `Ration` gives up pacing, and lets them all go.

**Fix.** After a crash or a passivation, the successor starts on the same node after a second, and keeps the places of the last sends in its own order. It did so [already](N11-last-sends-keep-a-process-down.md) for last sends that were slow for any other reason.
So the consumer finds what it would have found if the producer had stayed. Not to passivate such a process would have left crashes, and put off its `onIdle`.

**Test.** In `SlowConsumerTest`, `#andOneThatIsPassivatedBeforeTheFirstCall`, `#andOneThatIsPassivatedBetweenAllCalls`, `#andOneThatHasCrashed` and `#aSuccessorOnTheSameNodeSendsBehindTheRows` failed without the fix.
The tests of N41 and N51 that demand that a caller waits after a passivation now send their last row by pid, since only then does it still wait.

**What failed on the way.** If the successor was killed during a move, the messages for it expired while the name was held for the first run's rows. `Vigil` now reprieves them for those too (`#mailWaitsForAMoveThatWaitsForAnEarlierRunsRows`).

**What is left.** The cycle remains if the producer is moved or stopped, or ends by its own wish outside `onIdle`, since its successor may then start on another node. `#andOneThatIsMoved` is expected to fail.
It also remains if a send by pid is queued behind the rows. The cure for moves would be that of N11, to pass the places on to the heir's node, which was not built.

**Cost.** If such a successor ends while its predecessor's rows still wait, a consumer that watches it gets `NO_CONNECTION`, as one that watches the predecessor does ([N2](N2-a-normal-end-is-reported-as-no-connection.md)). That is by reading.
