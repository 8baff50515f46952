# C1. A move loses messages that a worker is still decoding

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** Of 40 large messages by name, each followed by `moveTo`, at most 7 were handled, and the process ended with `MOVED` every time. A passivation lost them too.

**Cause.** The answer to a recall was taken as proof that all which that node had sent was in the mailbox. It comes on the protocols' channel, and so overtakes what waits in `HeldFrames`.

**Fix.** The request to stop is put into the mailbox only after all that is held for that one process (`Transit.afterMessagesFor`, a `Barrier` in its queue). Nothing is dropped for a barrier. The wait counts as
work in the mailbox: waiting senders are let in before their time is up, and after the stop timeout the process ends with `UNFINISHED`, not with `MOVED`. [C4](C4-a-successor-overtakes-the-last-messages.md) is the same mistake, seen from the sender.

`unregister` recalls too, and does not wait: its process lives on, and gets the message.

**Test.** `MovingWhileDecodingTest` on real nodes. `SlowMessagesTest` in the simulator: a message of 12 s, one that is stuck, and one that is stuck for another process.

**What failed on the way.** Nothing that was built. A wait inside the recall was rejected: it would have had no deadline, since a shutdown's time runs out only once its senders are recalled.

**Cost.** Each stop of a kept process looks once at every peer's session. Not measured.

**Review.** By reading, and by fresh seeds of `node`, nothing was found.
