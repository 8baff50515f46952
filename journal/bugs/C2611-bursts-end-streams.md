# C2611. Bursts that nothing paces end streams or fill the heap

**Found by** a model's reading of the journal.

**How it shows.** Each of these is what an earlier fix left, and none was run again.

- Many senders at one instant, or sends that waited behind a look-up, pass the check for room and end a slow stream (C10, N65).
- The messages of groups and subscriptions each have a bound, and all together have none (S20).
- Large saved values are opened, given up and opened again on slow links (S768).
- A node exits if its warden of leases overflows five times in a minute (W2062).
- A crowd of joins may never end on a starved node, since its clerk moves only once it has caught up (W2060).

**Cause.** Work is bounded by its count and not by its bytes, and a full queue ends the stream.

**Why it is open.** No fix has been tried. The receiver should grant credit in bytes, and a sender without credit should wait.

**Test.** None.

[D2522](D2522-a-crowd-of-record-reads-ends-its-node.md) bounded the reads of records, and says what it left.
