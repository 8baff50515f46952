# N76. A node's first publish to a group is overtaken by its sender's later messages and its end

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A process published 1 to a group, sent 2 to a member that monitored it, and ended. If that was its node's first publish to the group, the member got 2, then `Down`, and then 1, in 30 of 30 tries. A publish is the first again after one to two minutes without any.

**Cause.** Such a publish waits for the members, and its sender ran on. [N59](N59-a-first-publish-overtakes-a-send-by-name.md) had mended only the other direction.

**Fix.** `SendWaits` holds the publishing process back until its message has left, as a full link would. It waits for 1 s at most. Once a wait has run out, no process of that node waits for 10 s, so that silent homes do not stall a publisher for each of its groups.

**Test.** `PublishThenSendTest`, in which ten cases failed without the fix.

**What failed on the way.** A place in the sender's order, as in [N71](N71-a-send-by-pid-overtakes-a-monitor-of-the-name.md), was considered and not built. It needs a name or a pid, and so does the notice that holds a `Down` back on another node, but the members are not known yet.

**Cost.** A process's first publish to a group blocks it for a round trip, so one that publishes to many new groups fetches them one by one.
On one machine 2,000 new groups took it 2 s instead of 0.2 s, and a stop hook with 15,000 took 6.8 s instead of 0.2 s. Nothing bounds the sum, so such a hook can run out of time, and then does not make the rest of its publishes.

**What was left.** The publish can still be overtaken if the wait runs out or is skipped, and it follows the `Down` of a publisher that is killed while it waits. The two marked tests show that. A plain thread or a callback is never held back, and must wait for the result itself.

**Review.** A model review ran it on five real nodes, once with the fix and once without. No publish was lost or stuck in a crowd of 15,000 processes with a new group each, in callbacks, beside a frozen node or on the larger side of a cut. On a node that was cut off, the same number failed in both builds, and nobody was held for over 1.1 s.
While 60,000 processes published at once, a local call took up to 2 s instead of 0.5 s. A closing node delivered all 3,000 first publishes of 1,000 stop hooks, and only 1,270 without the fix. Of one hook's 15,000 it delivered 11,808 in a close of 10 s, and 2,790 in one of 0.6 s without the fix. Tidewire uses no groups.

**The last fix.** The publish is an entry of its sender's [outbox](../the-outbox.md), behind which all later sends wait, and a kill drops it. Its sender runs on, so groups are fetched together. The two marked tests pass.
