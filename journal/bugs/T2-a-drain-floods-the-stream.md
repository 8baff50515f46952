# T2. A drain flooded the stream to its heirs

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A node with 400 MB of logs was drained. Its streams ended, 355 of 400 topics gave a gap, and a monitor of a living process fired.

**Cause.** All heirs asked at once, and each answer, with up to 32 KiB and one more message, was queued at once on the live lane.

**Fix.** The old owner makes each answer only in its turn (`Turns`), when the lane has been clear and the node has room. A header carries 2 KiB of messages at most, and the rest goes on the bulk lane. An heir's question waits for as long as the answers to its earlier ones keep coming, and gives up after 30 s without any. A sealed log is kept while an answer is owed, and for 40 s after one if its heir is in reach.

**Test.** `DrainOfManyLogsTest`. Its test of copies that stand in line also reads every message afterwards. On three real nodes in one JVM, drains of 400 topics of 1 MB and of 20,000 of 3 KB took under 4 s each, and lost no message (one run each).

**What failed on the way.** Nothing. A queue at the heir was considered, but only the old owner knows how large an answer is.

**Cost.** The bulk lane carries 128 KiB in a round trip, so a large drain to a far node takes longer. If a previous owner stays connected but does not answer, the topic is unavailable for 30 s instead of 4.5 s. Speed was not measured.

**Review.** The old owner was frozen at 20 moments in the first 3 ms of a move, in the simulator. Each time the subscriber was suspended and told of the gap, and a post was accepted 3.1 s later, since the stream ends. By reading, the stall of 30 s needs an old owner whose network thread runs while its workers do not, and subscribers are suspended after 2 s of it. That case was not run.
