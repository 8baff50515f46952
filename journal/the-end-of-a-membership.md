# The end of a membership

Memberships and posts travel by different ways, and each session judged by its own list. So a removed user was not out ([W690](bugs/W690-a-removed-user-is-not-out.md)), and `left` overtook posts ([W692](bugs/W692-left-overtakes-posts.md)).

## The options

Only the last was built. The others lost on paper.

| Option | Why it lost |
| --- | --- |
| The end takes a place in the room's order | It needs no clock. But a mark takes a number, and clients count on numbers without holes. The room would have to keep who is out, which `--keep-posts 0` loses with its node, or else check a million members after each start. Signals and lists do not pass the room. A room that is out of reach would hold up a ban |
| A lease for each session or user | Millions of renewals a second |
| The remover asks every node, and waits a term for a silent one | Every leave would wait for as long as a dead node is a member |
| A lease for each node and shard, from most of the shard's seats | Chosen |

## The design

Every node asks every other for a grant twice a second, which holds for 3 s from the question. It holds a shard's lease while most of its seats have granted, so it serves the same users in a cut as before.

A user that has written a leave sends the end to its shard's seats. Each passes it on to all nodes whose term runs, and confirms when they have noted it or have run out. A node that is cut off from the user thus hears through a third, and a dead one is waited for only once.

A node notes the end beside the user's forwarder, and not in a mailbox, so a stalled client neither misses it nor holds it up. A session that meets a post which it may not trust takes the room from its reader, and fetches the post again if the next list still has the room.

Seats keep their last 4,096 ends. So a lease that was only late, as on a saturated node, goes on without a check of every user's rooms.

`leases.pml` has 205,052 states, and fails without any of four rules. It has three seats and one view. A first model, with grants on their way and restarts of all seats, did not end within a minute. Changes of the view are only argued: a grant from a later view does not count, and a revocation needs a majority in every view of the last 3 s.

Where a membership ended is a separate matter. The room's head is read before the leave, and the user stores it as a span.

## What it costs

- A delivery reads three more words that are nearly always in the cache. A thread reads the clock once for each post, and not for each delivery.
- A session has about 50 more bytes, and a connected user 30, by counting fields. Neither that nor the throughput was measured.
- At rest a node sends four small messages a second to each other node.
- A leave takes three more round trips. Five seats tell every node, in batches, and each sends at most 1,000 of those a second.
- After a node has died or fallen silent, leaves wait for up to 3 s. One that closes in order gives its leases back.
- A node that has had no grant for 3 s delivers no post and refuses requests until it has one.
