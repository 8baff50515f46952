# W1851. An erasure goes on after its 204

**Found by** reading. It was never released.

**Cause.** A repeat that reached another node, or lacked its `job`, began a second run, and nothing ended the first. After the second's 204, the first removed new members and erased new posts.

**Fix.** A run begins a step that changes something only while a request waits for it (`Askers`). Its 202 waits for the steps under way, for up to 12 seconds. The search that erasures of users share now only reads. So a caller who stops repeating leaves the erasure unfinished.

**Other options.** A user's erasure cannot note the head of every room before it answers. A bound by time would rest on the nodes' clocks, and keep posts that must go. Neither was built.

**Replaced** by the fix of [W1854](W1854-a-held-erasure-takes-later-posts.md), which this left open. `Askers` and its three tests went with it.

**Test.** `LateErasureTest`. Its three cases under this id failed with the check for an asker switched off.
