# W17. Posts that users forward to other nodes end a stream

**Found by** a model review of the chat, on real nodes.

**How it showed.** Each of a room's 6,000 members had a second device on another node. After 15 posts of 12 KB a stream ended without a fault, 1,980 members were `interrupted`, and bystanders got gaps.

**Cause.** Each user forwards each post to its own sessions, so a post crossed the streams once for each user: 1 GB in all. No user sent enough to be held back by itself.

**Fix.** The new `Cluster.isCongested` tells whether the way to a node is congested, or that node is behind with decoding. While it is, a user leaves out the posts for its sessions there, and tells them each room's head after 0.1 s (`Abridgement`).
Their readers fetch the posts through their own node, where they share pages.

**Test.** `CongestedForwardingTest`, in which two cases fail if the user does not look at congestion, and a case of `BackPressureTest`. They pretend the congestion; no test has the whole crowd.
The review's case passed 2 runs of 2 on three real nodes, with all 180,000 deliveries and no signal. So did one with 3,000 members and 150 posts of 900 bytes.

**What failed on the way.** Nothing.

**Cost.** A post that is left out comes 0.1 s and a fetch later. If its room's node dies in between, that session gets a gap for it.
The burst is still felt: with all nodes and clients on 4 cores, the slowest post of a bystander took 2.8 and 3.2 s. With both devices on one node it took 0.5 s, and 2.5 s in the review's run.
A user looks at congestion for each post and session. Speed was not measured.

**Since then** [forwarders](../signing-in-without-a-name.md) run beside their sessions, and this code has gone with its test.
