# O6. Orders that are retried crowd out `status` and `/metrics`

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** A drain waited for a full disk, and a script ordered it again and again through another node. From the 17th order on, `status` called the running node unreachable, and hid the problem of its disk.
After 64 orders at a node's own endpoint, such as those of a `found` job that retries, `/metrics` and all commands were refused there too. Nothing was lost.

**Cause.** An order holds a thread for up to 10 minutes, also once its client has gone, and all requests shared one bounded pool.

**Fix.** Each kind of order has a pool of its own, beside the one for questions (`Threads`). So waiting orders also leave room for another order that would end their wait, such as `down`. The 17th relayed order of one kind is still told that the node is busy.

**Test.** `RetriedOrdersTest`. Both cases were seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** The bound on threads is seven times as high, but only one who has the token can use them. An idle pool has none.
