# W3091. Pages of members, or an operator's reads, run a node out of memory

**Found by** a model's test that sends [every request at its greatest](../requests-at-their-greatest.md) to a heap of 256 MB.

**How it showed.** 800 clients each asked for 64 later pages of a room with 1,200 long names. Their node ran out of memory within 15 s. With that mended, 64 requests of the admin API for the record of a user in 10,000 rooms did the same.

**Cause.** Only first pages of 1,000 names shared a read. Any other had its own, with no bound for a session or a node, and then waited for its session uncounted. A client's first frame is always taken, however much waits for all. The admin API bounded its requests only by their number.

**Fix.** All first pages are cut from the shared one. Later ones take from a `ListBudget`, which refuses its largest taker first. Members, marks and conversations wait among the `WaitingPages`, as history did. While twice as much waits for all clients as may, pages are refused, and clients that stall for a second are closed. The admin API shows one stored value at a time for each 512 MiB of heap (`ValueReads`).

The bounds on undecoded reads of shared state, on outboxes and on the indexes of spellings now follow the heap. A protocol's inbox has at least 8 MiB, where it had 32. No run had filled those.

**Test.** `PagesOfMembersTest`, `WaitingPagesTest` and `ValueReadsTest`. The case `limits/every-request-at-its-greatest` showed both on real nodes, and is the only test of the clients that do not read.

**Cost.** A page of members can be refused as `overloaded`, which both clients retry. On a small heap, `saved`, `list` and `get` wait for each other.
