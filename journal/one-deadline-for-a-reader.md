# One deadline for a reader

**Problem.** A move was kept quiet for 2 s, a new relay for 4.5 s, a page for 3 to 4 s and a crowded reader for 3 s, and frames that were left out for as long as the link stayed congested.
Each was within 5 s, and together they took 12 ([T41](bugs/T41-a-live-reader-is-told-late.md)).

| Option | Outcome |
| --- | --- |
| One deadline of 2 s for a live fetch | Tried earlier: 17,732 late signals instead of 22,853. Seconds passed before the reader knew that it was behind |
| Fixed shares: 2 s for the feed's silence, and 2 s for the fetch | Not built. It leaves 1 s for all queues |
| A list of all heads on a lane of its own | Not built. Checking it costs about as much as the deliveries |
| A time of day on each frame | Not built. A frame that has not come tells nothing |
| **The silence travels with the head** | Built |

An owner that leaves out a frame says `Paused` behind the last one. The relay's clock starts then, less the stream's lag, or at a move. It suspends its subscribers after 2 s, or else its next head says how much of that is used.
A forwarder that was passed over is told the same. The reader has the rest to catch up. That replaced the relay's looks at its waiters and the reader's own look at crowded topics.

**The deadline alone did not do it.** On five cores `shapes/faults-in-a-surge` still had 2,905 late signals, since posts waited for seconds in streams, where no reader can know of them.
They went to 0, in two runs, once [the door](refusing-at-the-door.md) saw those queues. So the 5 s hold by a deadline for every wait that the code chooses, and by admission for the queues.

**What failed.** At first a plain subscriber that lagged for 2 s was suspended too. The simulator objected, rightly: it has a full mailbox, and waits for nothing.

**What no clock spans.** A post's wait before its room publishes it, of up to 3 s; the stream from a forwarder to a reader on another node; and what the chat's `Audience` holds back for a session.
`Paused` also waits behind its lane's backlog, for up to the 4 s after which a stream ends. The lag then makes the relay tell at once.

**A test that changed.** In `SlowCrowdTest` the host floods a room beside 12,000 blocked clients, and on two cores can now be suspended. The test waits through `UNAVAILABLE` if so, within its old 3 s. A separate model review accepted that.
