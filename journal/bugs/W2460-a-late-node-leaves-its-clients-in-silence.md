# W2460. A late node leaves its clients with neither posts nor a signal

**Found by** a model's run on thirty machines, as the silence in [L763](L763-thirty-machines-counted-losses.md), and brought about on one machine by a model's test of the system's limits.

**How it showed.** A node whose rooms got more posts than it could deliver left all its timed clients live, and without an accepted post, for up to 14 s. With a tenth of its cores that was 24 s, and lasted to the run's end. Pings were answered meanwhile. The library's subscribers had the same silence.

**Cause.** Every deadline ran on the workers that were late, and a post that was merely queued had none.

**Fix.** Work that a subscriber is owed has a date, and a thread of its own looks for the oldest. At 4 s the node has lapsed: its clients are sent `interrupted` by that thread, and its plain subscribers `Suspended`. They are live again once it has caught up. See [the design](../telling-from-outside.md), which also has what is left.

**Test.** `LateNodeTest` and `LateSubscriberTest` hold the workers while the network runs. `DatedMailTest` has the dates. The cases are in `verify/cases/lateness`.
