# Edits, erasure and retention

**The problem.** Nothing could be edited or erased, so an adopter kept a second store of messages. One room could fill the disks for all, and one full node among five stopped 16 of 40 rooms. The cure was allowed to add no byte and no step to a plain post.

Where an option has no figure, it was ruled out by reading, and was not built.

## How a change reaches every copy

| Option | What stands against it |
| --- | --- |
| The head lists the erased offsets, as [first planned](heads-in-a-table.md#replacing-and-erasing-a-record) | Every commit carries the list for as long as one seat is away, and the holder must learn what each seat has sealed |
| The owner lays the changes over what it reads | It needs all of a room's changes at each opening, and a summary has no owner. The disks would need a second way in any case |
| Zeros in the old place, and a pointer to the edit | A second read for each edited post of a page. A client that knows no edits would lose the post |
| **An ordinary record with the new payloads, which each seat applies in order** | A seat must lack no block below it, and reads of that log wait until one such seat answers |

Repairs, hedges and backups then carry a change as they carry a post. The head has only the offset of the last one, in 57 bytes that a plain room leaves out.

| What could bring a text back | What stops it | Test |
| --- | --- | --- |
| A seat that was away answers a read | A read names the last amendment, and a seat that has not applied it returns nothing | Planted `amendment-read-before-it-is-applied` |
| A repair copies from such a seat | The receiver applies all amendments above the fetched block again | `RevisionsInFaultsTest` |
| The owner dies, and nobody opens the room again | The answer waits for a second commit, which tells the seats | The same |
| A spare keeps its last head | Each home offers it the new head until it has answered | Planted `amendment-not-told-to-spares` |
| The owner's memory | It drops all that it retains at a notice | Planted `amendment-not-in-the-owners-memory` |
| A relay's tail | It begins anew after a notice | None of its own |
| A retry of the deleted post | The record keeps the hash of its key. The clients take an empty place for a hole | `RevisionsTest`, and the clients' cases |
| An earlier edit of the same post | The post names its last edit, and the next change empties that | `RevisionsTest` |
| A push that waits for its list | It applies the notices too | None of its own |

**A wrong guess.** An emptied edit first dropped those of its replacements that the later change repeats. But a seat can get that later change only in its own emptied form, and then kept the text. Two of the first six seeds of `RevisionsInFaultsTest` found it on a disk. Each record now says which replacement goes with its message.

**A second one.** A seat first wiped a cleared room before it answered. The next page of a room of 50,000 posts took 653 ms, which would be a minute for 1 GiB. Reads now wait for no wiping. That gain was not timed.

## What readers see

A new case of `Event` would break every exhaustive switch, and a new field of `Post` would cost each post five bytes in each copy and frame. So `Event.Published` has a `revision`, which takes two free bits of the entry's flags. No offset is skipped, so relays and cursors are unchanged.

An unread count is still a difference of offsets above the last notice. Below it, up to 1,000 posts are counted one by one.

The server API can post for anybody anywhere, and a record forgets all but 1,000 former rooms. An index of authors would cost each post a write, so erasing a user reads every room. It reads from the disks and wakes only the rooms that have something to delete.

## Requests that come late

No node can tell a request that a proxy has held from a fresh one ([W1854](bugs/W1854-a-held-erasure-takes-later-posts.md)). So the first request must destroy nothing, and fetch something that bounds the second.

| Option | What stands against it |
| --- | --- |
| A position, and a `Reviser.clear` through it | An amendment cuts only at its own offset, so the stored format and the `erased` notice would change. A user's erasure has no one position, and limits have none at all |
| A clear that does nothing once that position is cut | It serves a room's posts alone. A delayed run can read a head between another run's last cut and its 204 |
| A time | A slow clock keeps posts that must go |
| A stored generation for each erasure | It stays for good, and a long search would still begin anew on each node |
| **A tag in the memory of one entity, which also runs the erasure** | A second round trip, and a death or move of that entity begins the erasure anew |

A lost tag is a refused tag, so nothing need be stored. The first answer is 428 and not 202, so that a caller who knows no tags cannot take it for success.

## Room on the disks

A seat's count for each log would have needed the store's help. A node now tells only how large it lets a log grow, which is three times what it has free. A holder knows what its log has ever held, and asks for the oldest block only once that would be too much. Deleting the noisy room's oldest posts instead would have broken its retention.

## Measured

Each figure is one run on a machine that other work shared.

| Run | Result |
| --- | --- |
| `erasing`: five nodes on two cores, one of them down, between two restores | All readers agreed, a client of `b09d7e51` too. 570 texts had left all files 263 s after the node's return |
| The same | A user took 1.4 s. Three of six rooms took 0.6 s, and three 33 s, until their lists of members were complete |
| `editing`: three nodes on four cores, a room of 50,000 posts | Median and slowest 1%: a post 2.3 and 8.6 ms, an edit 8.8 and 37, a deletion 7.7 and 24 |
| The same | A page of history took 2.3 ms, and 5.8 behind 600 notices. Erasing a user took 2.9 s among 10,000 rooms |
| The trial's `one-room-fills-the-disk.mjs` | The noisy room was refused after 6,224 posts, and the quiet one accepted |
| `bin/verify faults --seed 1850` | It passed, with 266 edits, 252 deletions and 203 sights of them |

## What stands in the way

- Erasing a user takes as long as reading all history. At 3,400 small rooms a second, two million would take ten minutes at least.
- Any edit has its seats purge RocksDB within five minutes. Where edits never stop, neither does that. It was not measured under load.
- A room makes one change at a time, so by the figures above about 120 a second.
- An erased user's record keeps the names of its last rooms, since its removals must outlast held requests.
- A spare is told only from the homes' memory. One that stays cut off, without a restart, while all three homes restart, should keep its copy until its hourly sweep. That was not tested.
