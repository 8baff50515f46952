# A death as a move

**The problem.** A dead node's leases ended after 3 s, just when its clients came back. So the survivors idled for three seconds, and then did everything at once: claims, openings, attachments, two events for each subscriber, and the sign-ins. `five` refused 108,000 posts and failed its audit.

## The options

| Option | What stands against it |
| --- | --- |
| A grace before suspending, with the old leases | Rooms are back after 3.6 to 4.2 s, which leaves under a second of the promised five for telling the rest |
| Leases of 1.9 s and streams of 2 s for all nodes | Streams that end are how a starved node falls over. On thirty machines its network's loop waited for up to 0.7 s, twice in each renewal |
| Suspensions that pass the forwarder by | They come while the node is idle. It would spare a quarter of the later `Live`, or 2 to 3% of a recovery. Not built |
| **Short leases only while their renewals are prompt, and relays that do not wait for the stream** | A sudden pause of 2 to 2.5 s now costs a healthy node its names |

**Leases.** Each renewal says which term it asks for: 2 s at the holder and 2.35 s at the replica, or 2.5 and 3 s as before. A lease asks for the short one once it has been open for 20 s with no renewal late by half a second. Neither side ever shortens what it has. All waits that must outlast a lease, as after a restart or a change of seats, keep the long term. So a starved or sick node has the old slack from its first symptom on. The margin between the two ends fell from 500 to 350 ms, and so a look-up must end within 280 ms, and not 400, to call a name certainly vacant.

**Relays.** At 2.25 s of silence a relay detaches and looks for the next owner. A durable topic's subscribers are told only at 3.5 s, if one peer alone is silent and the node has few enough of them to tell within a second. Otherwise they are told at once, as in a cut, a lost zone or `quiet-rooms`. We first counted silent peers by their leases, and a test showed that a node has none with peers from which it has never claimed.

## What it gains by itself

One run each, with the same seeds and a trained cache.

| | All live, s | Bystanders' worst second, ms | Refused | Suspensions | Audit |
| --- | --- | --- | --- | --- | --- |
| `death` before | 4.85 | 717 | 1,800 | 146,000 | Passes |
| `death` as a move | **4.57** | **151** | 1,100 | 0 | Passes |
| `five` before | 10.7 | 4,260 | 108,000 | 816,000 | **Fails** |
| `five` as a move | **7.97** | **754** | 11,700 | 167,000 | Passes. The last signal came after 3.9 s |
| Four nodes of two cores, before | 9.2 | 1,004 | 1,507 | About 166,000 | Passes |
| The same with fixed terms of 1.9 and 2.15 s | 8.3 | 578 | 0 | 0 | Passes |

**Wrong guess: that it would gain the 0.65 s by which the leases are shorter.** `five` gained 2.7 s, since it no longer fell into refusing and retrying.

`starved` passed with it, refused nothing, and had a p99 of at most 62 ms. Its only run without it, on an older store, refused 73,000 posts, so that shows no harm and no gain. `sick-machine` has not been compared with and without it.

On starved cores `RollingRestartTest` once lost names 1.6 s after a drained node stopped, while the node before it had only just returned. That is the brief term. The logs lacked seats for 8 s, so the long term would probably not have held either.

## What is not covered

Most stories last less than 20 s, and so have only the long terms. With 1 s in place of the 20, 30 fresh seeds each of the scenarios `names`, `stack` and `topics` passed. The model of the names has one term.
