# D2522. A crowd that reads large records ends its node

**Found by** a model's tests of the library and of the chat's limits on real nodes (`verify/cases`: `saves/record-crowd-ends-node` and `conversations/reads-beside-a-bot`).

**How it showed.** 10,000 reads of records of 400 kB ran a heap of 2 GB out of memory. In the chat, 3,000 users asked for the `reads` of their rooms with a bot that had 10,000 marks, and killed node after node. So did a backend that marked that bot's rooms over 250 connections.

**Cause.** Reads were admitted by their number, 8,192 at once, and only what they sent was counted in bytes. The node's own seat answered them all at once. Each caller got and decoded a copy of its own. A round that had ended kept its answer for as long as a slow seat kept the round. Promises and waiting commits were counted by number too.

**Fix.**

- A read or promise tells the seats how large a record it takes, and holds that much credit until its caller has the result. A seat with a larger record tells only the size, and the round asks again when there is credit for that. Records of over 64 KiB have a line of their own. All credit together is the holder's share of the heap for unread mail, and has no floor. See `RecordLine`.
- A round whose group is down gives its credit back, and asks only for the size until the group answers.
- Readers of one record share a read that began after they had asked, and its decoded value (`RecordReads`). The chat does the same where it asks a clerk, or adds unwritten marks (`SharedReads`).
- Open commits may take a 64th of the heap. One more is rejected, unless it is tiny.
- The chat bounds the members whose marks are being read for `reads`, and the promises that its writer keeps, by the heap.

**An option that lost.** Counting each read at the size of recent answers, as openings are, needs no word to the seats. But after many small records, 8,192 reads of large ones still begin at once.

**Cost.** A record of over 16 KiB takes a second round trip, unless recent ones were as large. In a crowd that begins at twice the usual size. A read may wait for the one before it. Three messages have gained a field that 0.1.0 does without, so the bound is exact only once all seats are upgraded. Connections that have yet to sign in get 3/64 of the heap in place of 4/64.

**Not covered.** The 262,144 calls that may be open cost a few hundred bytes each, whatever the heap. A clerk's passes hold their decoded records until they are committed.

**Tests.** `SmallHeapTest#aCrowdWithinTheLimitsDoesNotEndIt`, `RecordStoreStoriesTest#readersOfOneRecordShareAReadThatBeganAfterTheyAsked` and `ReadMarksTest#aCrowdOfReadersSharesItsCopies`.

**A remainder.** `SmallHeapTest` failed once on crowded cores, with its crowd of commits. Each promise kept the bytes of its last commit, and a slow caller has more of its commits admitted. A promise now keeps only the version.
