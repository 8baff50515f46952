# N65. A burst of messages that have waited ends a slow stream

**Found by** a check of the fix of [N52](N52-a-stop-drops-last-sends-for-a-half-full-node.md), on real nodes with slow TLS and no fault.

**How it showed.** A kept producer sent rows of 128 KB by name to a slow consumer, and its node was drained. The stream to the consumer's node ended, and 54 and 65 rows were lost.
On three real nodes in one JVM, on two cores with `-XX:TieredStopAtLevel=1`, 729 of 1,000 rows arrived, and the log said "messages waited 4 s behind others".

**Cause.** A stream ends if a frame waits on it for 4 s, however well it moves, since that frame may be a signal that is due within 5 s. So senders are held back while it is congested.
But nothing held back a lobby. A fetch of last sends gave it up to 128 MiB at once, and so did a lobby whose holder had stalled for 30 s.

**Fix.** The stream's rule stays. A lobby adds to a congested stream only in turns of 256 KiB, which come as it clears, and which other senders cannot starve (`Turns`, `Ration`).
A fetch still gets its overdraft for all or for none. It then hands them over in such turns, and renews the overdraft meanwhile (`Delivery`).

**Test.** Three stories of `SlowLinkTest` failed without the fix: 356, 325 and 232 of 480 rows arrived. In the run on real nodes all 1,000 now arrive, in order. Each side was run once.

**The second fix.** Each lobby's first 256 KiB waited for no turn, and a turn only gave leave to send later, so many lobbies had theirs together.
Now a message of over 4 KiB always needs a turn on a congested stream, and the turn itself hands the slice over (`Ration`). Lighter ones and offers have their first 256 KiB at once, as before.
`SlowLinkTest#noneIsLostOfRowsThatAreSpreadOverManyNames` failed without that.

**The third fix.** Sends by pid that are [queued in their sender](../../docs/names.md) take such turns too, after their first 256 KiB (`SendQueue`). A sender that adds to such a queue is held back until it is empty, for at most 15 s a send.
`SlowLinkTest#noneIsLostThatWaitedBehindAnotherSend` failed without that.

**What failed on the way.** At first offers waited for a turn too, and `ManySlowConsumersTest#norDoOfferedOnes` got 244 of 300 rows. They wait for the room of the holder's node already.

**What was left.** These bursts are still not paced, and end a stream that cannot carry them in 4 s. That loss is signalled, as at any end of a stream.
- What is still queued in a sender when it ends, since the news of that cannot wait. `SlowLinkTest#norIfTheirSenderEndsMeanwhile` is expected to fail.
- Sends by name that are queued in their sender, as behind an earlier run's sends. No pacing was tried there.
- The hand-over to a third node (N52), for which a closing node has only 6 s anyway.
- The first 256 KiB for each of many receivers, if those are queued sends by pid, offers, messages of up to 4 KiB, or for a holder that is leaving.

A link that carries under about 300 KB a second can end for any sender, since a stream is not congested below 1 MiB.

**Cost.** Heavy last sends leave at the stream's pace, and a watcher that must wait over 4 s for them gets `NO_CONNECTION` before they follow ([N2](N2-a-normal-end-is-reported-as-no-connection.md)). A request for an overdraft of nothing now renews the earlier ones.
A light message waits for the turn of a heavy one that is ahead of it in its lobby or queue. A sender that is killed loses what it still has queued.

**Review.** On three separate nodes with a link of 3 MB a second, a process sent 400 rows of 64 KB by names that were not cached. To one name all arrived, and 236 before the fix. Spread over 100 names, 198 arrived and the stream ended, as it did before the fix with 213. That led to the second fix. Each was run once.

**Review of the second and third fix.** On that link, 400 rows of 64 KB by pid behind a send by name all arrived in order, where 326 did before. In a cut their sender was held for 3.9 s and its monitor fired after 4 s, both as before. Beside a bulk sender, calls of 8 KB starved ([N89](N89-calls-by-name-starve-beside-a-bulk-sender.md)). Each was run once.
By the code, a sender that is held back for such a queue stays so until all its queues are empty, also one that waits for a look-up.

**The last fix.** A sender is held back once 256 KiB wait in its [outbox](../the-outbox.md), and an entry leaves only when its stream would take a send by pid. `SlowLinkTest#norIfTheirSenderEndsMeanwhile` passes. A crowd of senders can still fill a slow link, as by pid, and so can a process that ends with a large backlog for a name that has just come back into reach.

**The crowds.** 300 senders each sent 200 KB, and 155 of the rows arrived over a slow link. All senders together could add 32 MiB to a congested stream, whatever its speed. That allowance is meant for a silent peer, so that its senders go on serving others. Now a message of 16 KiB or more waits once the crowd has added 1 MiB, unless the stream is silent. And the outbox of a process that has ended waits for its turn, if nobody awaits that end. `SlowLinkTest#norOfACrowdWhoseRowsAllWaitForOneLookUp` failed before these changes, and `#norOfACrowdThatSendsThemByPid` without the first. The link of those tests is slow only by its delay, so since [C430](C430-a-window-never-grows-to-a-peer-that-became-far.md) it carries more.

**Its cost.** When a peer dies, the senders of such messages can wait for half a second. Thousands of senders of lighter messages, and the last sends of watched processes, can still be more than a slow link carries in 4 s. That ends its stream, as P2 demands, and the loss is signalled.
