# What a fault costs a topic's readers

## The problem
[At full size](topics-at-full-size.md) two audits failed. After a partition every room was live only 10.6 s after the heal, and a room of a million took 18 s to come back from its node's death. In the second case the
owner was back at once. The time went into the readers: a node has 212,000 of them in that room, and each did its own recovery.

| for one reader whose topic has a new epoch | before | now |
| --- | --- | --- |
| turns | 4: the suspension, the head, an empty page with the gap, a page of messages | 2: the suspension, and the head with the gap. One more if there is something to replay |
| steps of its relay, which run one at a time | 2 | 0 or 1 |
| objects for a page | about 8 of its own | shared by all who asked for the same |
| heads, when k sessions return to their user together | k each | 1 each |

## A new epoch without a fetch
Only a page could end an epoch, since a feed may be out of date, and epochs have no order. But "epoch A has ended, and B came later" stays true however late it arrives. A relay now names its last epoch when it attaches.
If that is not the owner's, the owner says so in every head from then on, with its floor. A reader that is in exactly that epoch takes its gap from the feed. The model has the rule, and a planted bug for it.

| option | |
| --- | --- |
| The relay fetches once, and pushes the page through the feeds | Not built. A forwarder does not know how full its readers' mailboxes are, so a heal could overflow a reader of many topics. And a page would cross the network once for each user, not once for each node |
| Epochs that rise | Rejected while modelling: it costs two round trips, and tokens have been seen to fall |
| **The head names the epoch that has ended** | Chosen. After a death nobody can post before they are live, so there is mostly nothing to fetch |

A position that a client has brought is still checked by the owner, or a stale feed could lead a reader to before its join. That page now has the epoch's first messages, and the reader fetches again only if it dropped a frame meanwhile.

A relay also remembers the node that it was cut off from, and attaches there as soon as the stream is back. Its look-up goes on until that succeeds, and is then cancelled. We did not batch attaches by node: a stream already packs
them into packets, and all that owners did on the network's thread was under 1% of a node's CPU after the heal.

## Classes of work
Suspensions are signals. Looking for a lost owner, the head that follows, and the pages of readers that know they are behind are recovery. A planned move stays live, since its readers believe that they are. The special slice for suspensions went.

**Our first version broke P2.** It gave only the *messages* a class, and left the slices of a fan-out in the live queue, which we expected to be short. After a death it was not. Each of a crowd's 330 slices waited the whole queue out,
and the last signal came after 6.8 s, against 5.0 before. A fan-out that a fault has caused, or that a suspension waits behind, now goes with the signals.

Replay needs a window of bytes for each destination, and a stream's bulk lane already is one: at most 128 KiB of it are ahead of a live frame. Only the page that brings a live reader to the head travels with the frames, so that the next frame follows it.

## A busy room that never caught up
`shapes/busy-room-of-large-posts.json` has a room of 40 with about 2,000 posts a second of 1 to 8 KB, a death, and then 8 s of slow receivers. It is one run each, on four nodes of 3 cores.

| | p99 at the end of the warm-up | calm again after the slow receivers | deliveries missed | audit |
| --- | --- | --- | --- | --- |
| pages of 32 KiB, fetched in turn | 2 s | 17 s | 199,865 | fails: late signals |
| pages of 512 KiB | 5 ms | 12 s | 16 | fails: posts refused for too long |
| and newest and oldest reader in turn | under 20 ms | 4 s | 0 | passes |

A page held 8 posts, and a relay has one fetch open, so a reader gained nothing unless a round trip took under 4 ms. With a dozen readers at different positions each got a twelfth of that, and since they all moved at one speed they never met.
Now the newest is served every other time, and is soon done, while the oldest collects the others on its way. A page is cut down to the room in each reader's mailbox.

## Results
Each is one run on one machine, and includes the same day's changes to names, state, the chat and the scheduler. So the table does not say what each change gave.

| | before | now | target |
| --- | --- | --- | --- |
| `partition`: all rooms live after the heal | 10.6 s; fails | 6.7 s; passes | 3 s |
| A room of 333,000 on four nodes of 3 cores, one of which dies: last signal | 5.0 s; fails | 4.0 s; passes | 5 s |
| the same: all rooms live | 13.6 s | 10.1 s | |
| `stadium`'s first event on three nodes: the hot room's p99; the other rooms' | | 94 ms; 12 ms | 150 ms; 10 ms |

"Before" for the large room already had the new epoch without a fetch, and other work disturbed that run, which also had 22 s more of calm before the death. It loses a quarter of its cluster, where the room of a million loses a twelfth. By the profile, most of the crowd is live again within 5 s of the death.
The rest of the time goes to small rooms and displaced clients, whose recovery gives way to the crowd's posts.

We also tried handing a crowd up to 8 waiting frames in one pass ([the patch](../experiments/frames-together)). That run passed too, but took 14.0 s, with the last signal after 4.4 s. It was also about 50% slower in calm seconds with a single post,
which the patch does not touch, so the machine was probably busier. It shows no gain, and we left the patch out. It also shows how far one run of this workload can be from the next.

## What is left
- **A heal is now bound by CPU, and no part stands out.** In the 8 s around it a node used about 20 s: workers 5.8, the compiler 4, shared state 3.5, the network 2.6, names 2.4. Topics are about a tenth of that, and little of what is allocated.
  About half of all users and rooms lose their names in that cut, and each of their sessions has to find them again.
- **In `partition` the bystanders' worst second is 31 s**, just after the heal. We take these to be posts that fell due in the moment between a user's loss of its name and its sessions being told: they are replayed after the heal, but do not count as replayed.
  We did not trace them. A reader could fetch once when it loses its forwarder, but that would add a fetch for each reader just when the signals are due.
- **Joins are live work.** The other rooms' p99 is 55 ms for the 2 s in which 50,000 members join on each node, and about 6 ms during a hot post. As recovery, joins would run into their 3 s and be made again.
