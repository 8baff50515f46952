# N41. A move or a passivation drops the messages that wait for a slow receiver

**Found by** a model review of processes and names, on real nodes with no fault.

**How it showed.** A kept producer sent 900 rows to a consumer whose name was not cached, and which took 40 ms for each. The producer was moved or passivated, and somebody called it. The consumer got 707 to 758 of the rows, and nothing told of the loss.

**Cause.** A lobby hands its messages over only as fast as the holder has room. A successor waits for its predecessor's last sends, and these were dropped once somebody had waited 7 s for it ([N11](N11-last-sends-keep-a-process-down.md)). That was meant for a name that is out of reach.

**Fix.**
- A second after the death, last sends that wait for room are handed over as an overdraft, as a watcher's fetch would have them (`LastSends`).
- If they weigh too much for that, they go on waiting. They are not dropped while their lobby has paced them within the last 10 s and that holder is in reach. Those who wait for the successor get a reprieve meanwhile.
- Last sends that are dropped count in `names_undelivered_total`, and are logged.

**Test.** `SlowConsumerTest#theEndOfTheProducerLosesNoRow` and `#norIfTheRowsMustGoOnWaiting`. All seven cases failed without the fix. On real nodes the call is now answered in 0.4 s. When the review's script ended, the moved producers' consumers had handled 793 to 799 rows, in step with the controls.

**What failed on the way.** At first only each mailbox's overdraft was bounded, and many together passed the node's budget ([N47](N47-fetches-together-pass-the-nodes-budget.md)).

**Cost.** The receiver's mailbox can be overdrawn. With a backlog beyond 128 MiB, or a quarter of the receiver's budget, or one that would fill its node past half, the successor waits until the rest fits. Messages for it wait as long ([N51](N51-a-slow-receiver-costs-a-producer-its-own-mail.md)). Not measured.
