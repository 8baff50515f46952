# N76. A node's first publish to a group is overtaken by its sender's later messages and its end

**Found by** a tester of the core, on real nodes with no fault.

**How it showed.** A process published 1 to a group, sent 2 to a member that monitored it, and ended. If that was its node's first publish to the group, the member got 2, then `Down`, and then 1, in 30 of 30 tries. A publish is the first again after one to two minutes without any.

**Cause.** Such a publish waits for the members, and its sender ran on. [N59](N59-a-first-publish-overtakes-a-send-by-name.md) had mended only the other direction.

**Fix.** `SendWaits` holds the publishing process back until its message has left, as a full link would. It waits for 1 s at most. Once a wait has run out, no process of that node waits for 10 s, so that silent homes do not stall a publisher for each of its groups.

**Test.** `PublishThenSendTest`, in which ten cases failed without the fix.

**What failed on the way.** A place in the sender's order, as in [N71](N71-a-send-by-pid-overtakes-a-monitor-of-the-name.md), was considered and not built. It needs a name or a pid, and so does the notice that holds a `Down` back on another node, but the members are not known yet.

**Cost.** A process's first publish to a group blocks it for a round trip, so one that publishes to many new groups fetches them one by one.

**What is left.** The publish can still be overtaken if the wait runs out or is skipped, and it follows the `Down` of a publisher that is killed while it waits. The two marked tests show that. A plain thread or a callback is never held back, and must wait for the result itself.
