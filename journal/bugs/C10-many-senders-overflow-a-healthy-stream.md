# C10. Many processes that each send once overflow a healthy stream

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** 800 senders put 164 MB on a congested stream, whose budget is 128 MiB. On real nodes such a stream ended with `OVERFLOW`, and every link and monitor across it fired.

**Cause.** A sender was held back only after its send, so each added a message whatever the backlog. And a message counted for at most 256 KiB towards the 32 MiB at which all wait.

**Fix.** `send` and `sendAll`, by pid and by a cached name, wait before the send too (`SenderThrottle.awaitRoom`), and look again after each wait. Messages count in full, but for the largest of a spell, so that one huge message still holds up only its sender.

**Test.** `BurstOfSendersTest`, with new cases for messages of 1 MiB and for fan-outs.

**What failed on the way.** Nothing.

**What is left.** Senders that pass the check at the same instant all send, which is at most one for each core or plain thread. Sends that were queued behind a send by name leave together with it, without this check.

**Cost.** One more look at the stream for each remote receiver. Not measured. A few large messages now make light senders wait sooner.

**Review.** Since each waiter looks again after each spell, the first to get through might have starved the others. With 400 and 1,000 senders that never stop, on a stream that was clear only for instants, all and 999 had had a turn within 30 spells.
So the order is random and not fair, and a wait has no fixed bound. In the simulator, 1,200 sends of 200 KB that were queued behind a send by name did not overflow their stream. That was not tried on real sockets.
