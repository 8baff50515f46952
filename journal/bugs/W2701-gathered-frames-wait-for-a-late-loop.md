# W2701. Frames wait for a late event loop, and no deadline sees them

**Found by** a model's runs of `lateness/stays-behind`, with the first fix of [L2600](L2600-a-node-stays-behind-after-a-surge.md).

**How it showed.** While the node replayed, up to 74 of 239 clients were live and lacked a post for over 5 s, and for 13.5 s at most. Some pings took 8 s, and the node had not lapsed.

**Cause,** by reading. An outbox gathers frames for its loop's next round. A round gives its tasks 1 ms, and then serves all ready sockets, so the tasks of thousands of replays queued for seconds. The node's backlog does not cover that queue. Release 0.1.0 gathered only short frames there, and the first fix added every page's end.

**Fix.** A session writes a page itself as it ends. Once a round has come 250 ms late, no outbox gathers for as long.

**Test.** `LateLoopTest`. The case now also fails on a late client. Its one run since had none, and no ping took a second.

**Cost.** Beside a late loop, a post and its receipt take two writes.
