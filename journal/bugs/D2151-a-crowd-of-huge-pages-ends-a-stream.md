# D2151. A crowd that reads huge messages ends a stream

**Found by** an outside case, in which 240 callers at once ask for a history with one message of 15 MB that is only on disk.

**How it showed.** Calls to other entities failed with `NO_CONNECTION`. The owner's log says why: "protocol 'log' is 45000831 bytes behind with its messages". On a busy machine, calls failed in one of six runs, and streams ended in one more. At `b09d7e51` calls failed in one of five, with the same line. Nothing was lost.

**Cause.** `Reads` lets 256 pages be asked for at once, whatever their size. A page has at least one message, and the asker does not know how large that is. If the log's thread is short of a core, a few such answers pass the bound of its inbox, and `ThreadHost` ends the stream.

**Fix.** A protocol whose inbox is full no longer ends the stream. It withholds the acknowledgements of that frame's lane (`LaneCredit`), so the sender waits at the end of its window, as behind a slow link. It grants one byte in each tick, since a lane that stands still for 3 s counts as broken. That needs no new message, so senders of 0.1.0 wait too. The lanes of signals and leases wait only at twice the bound. A live frame that waits for 4 s still ends its stream, since it may be a signal that is due.

A seat also counts the pages that it has read until its thread has passed them on, and reads no more beyond 16 MiB or its share of the heap. Answers to its own node were in no stream's backlog, and so had no bound.

**Options that lost.** A seat could name a large page's size first, which takes a new message and a round trip. To share equal reads would mend this case alone.

**Test.** `ThreadHostsTest#aFloodedProtocolMakesItsSenderWaitAndLiveMessagesPass`. The case `limits/history-crowd` shows it on real nodes.

**Cost.** While one protocol is full, the other traffic of that lane from that peer waits too. The inbox may pass its bound by a window and a frame for each peer.
