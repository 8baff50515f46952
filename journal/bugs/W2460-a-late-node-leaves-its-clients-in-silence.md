# W2460. A late node leaves its clients with neither posts nor a signal

**Found by** a model's run on thirty machines, as the silence in [L763](L763-thirty-machines-counted-losses.md), and brought about on one machine by a model's test of the system's limits.

**How it showed.** A node whose rooms got more posts than it could deliver left all its timed clients live, and without an accepted post, for up to 14 s. With a tenth of its cores that was 24 s, and lasted to the run's end. Pings were answered meanwhile. The library's subscribers had the same silence.

**Cause.** Every deadline ran on the workers that were late, and a post that was merely queued had none.

**Fix.** Work that a subscriber is owed has a date, and a thread of its own looks for the oldest. At 4 s the node has lapsed: its clients are sent `interrupted` by that thread, and its plain subscribers `Suspended`. They are live again once it has caught up. See [the design](../telling-from-outside.md), which also has what is left.

**Test.** `LateNodeTest` and `LateSubscriberTest` hold the workers while the network runs. `DatedMailTest` has the dates. The cases are in `verify/cases/lateness`.

**Readers.** A `Reader` was at first left out. Now each that has been live is enrolled, and gets a turn among the signals when a lapse begins or ends. It also looks before each update, so the news does not wait behind its mail. Its cursors know nothing of it. Suspending the feeds would not have done: the next late frame makes a reader live again. The chat's sessions opt out, since their clients are told from outside. `LateSubscriberTest#aReaderIsToldToo` failed before.

**What is left.** A process hears anything only in a turn, and a plain subscriber after the mail that it has. The time that such mail takes is its own handler's, once the signals' line has given it a turn.

**Cost.** [The design's page](../telling-from-outside.md#cost) has that of the lapse. A reader that does not opt out takes about 150 bytes more, by counting.

## W2480. The fix suspended the bystanders of subscribers that compute

**Found by** a model's test of the fix through the public API. Release 0.1.0 does not have it.

**How it showed.** On three cores, 100 subscribers computed for 300 ms on each message. A subscriber of another topic got each message within 0.2 s, and yet was suspended for 21 s of 25.

**Cause.** The look counted the mail in the slow lanes that the scheduler brakes on purpose. A process was excused only at the end of a turn, and only in proportion to that turn.

**Fix.** Each look takes the time since the last one off the age of the mail in braked lanes, unless the node gets under 30% of its cores. Merely skipping those lanes lost for two reasons. The whole wait would show once the brake ended or the process was queued again. And a starved node's sessions can look like a crowd, and would have hidden there. A look now walks the braked lanes twice.

**Test.** `BrakedBacklogTest`, with ample cores and starved. The case is `lateness/computing-subscribers-suspend-all`.
