# Every request at its greatest

Work was admitted by its count, while its answer may be a thousand times larger. So ordinary requests ran node after node out of memory, each time in whatever was newest. This page has what each request can cost, and what bounds it. The sizes are calculated from the limits in the code, and a fraction is one of the heap.

Three rules hold throughout:

1. What waits is counted in bytes, against a share of the heap (`HeapShare`).
2. A shared budget refuses its largest taker first. Where a taker holds its room for long, it may have three times what is still free. Where it holds it for ever, as with watches, room is taken back.
3. A receiver that is full makes its sender wait. Only a live frame that waits for 4 s ends a stream, since it may be a signal that is due.

## The chat's protocol

A user has 32 connections to a node. Each may send 50 frames or KiB a second, in messages of up to 64 KiB. A megabyte may wait for one client, and an eighth of the heap for all. At twice that, pages are refused and clients that stall for a second are closed.

| Request | Most bytes | Its work grows with | Bound for a connection or user | Bound for a node |
| --- | --- | --- | --- | --- |
| `sign_in` | 2 MiB in; a record of 10,000 rooms | The user's rooms, and what it has missed | One, and a replay runs 32 KiB ahead of the client | 3/128 for those that are arriving; readers of a record share one read |
| `join`, `leave` | The user's record, about 1 MB | The user's rooms | 4,096 at the user's clerk, which share commits | 512 for each core; 1/64 for commits |
| `post` | 21 kB | The room's subscribing nodes | The room's pace; 2,000 of a user at its door | The door; 1/32 on its way to disk; 1/8 for keys, and a file for older ones |
| `edit`, `delete` | 21 kB, and the block of its post | Nothing | 64 | 200 for each room, and as for `post` |
| `history` | 256 KiB read; 48K characters and one post sent | Nothing, once a long stretch of notices is noted | One at a time, and 64 wait | 256 for each owner; 1/16 read; 1/16 waiting |
| `members` | 1,000 names, 260 kB | The changes since the last count | Half of the node's while it has one open | First pages share one read; 1/16 for later ones; 1/16 waiting |
| `conversations` | 100 posts read; 48K characters and one post sent | The user's rooms | Two; half of the node's | 4,096 reads; 1/16 waiting |
| `reads` | 100 marks, each from its user's record | The members' rooms | Two | 1/32; 1/16 waiting |
| `read` | The user's record of marks | The user's rooms | 512 | 1,024 writes; 1/32 |
| `watch`, `watch_reads` | 1 kB for as long as it lasts | Nothing | 1,000 | 1/8, and the user with the most gives way |
| `listen`, `signal` | 5 kB | The listeners | 32 rooms; 256 in their checks | The door. A client that is behind gets none |
| `refresh`, `ping`, `unwatch`, `unlisten` | One frame | Nothing | The rate of frames | |

## The server API

It has up to 1,024 connections, each with one request at a time and a body of up to 64 KiB. All its callers count as one user.

| Request | As in the protocol, but |
| --- | --- |
| Posts, edits, deletions, signals, marks and members' changes | No rate of frames holds, so the door refuses them |
| `GET posts` | The page is not cut below the 256 KiB that were read |
| `GET members?online=true`, `GET connections` | One read of presence for each user of the page |
| `GET conversations`, `GET reads`, `retention` | The same |
| Erasures | They run in the background, 16 steps at a time on a node. An author's reads the room, and [a user's all rooms](bugs/L2616-costs-that-outgrow-their-job.md) |

## The admin API

A node runs 64 requests at once, and 16 for other nodes. A body may have 16 MiB, and a relayed answer 8 MiB.

| Request | Most bytes | Its work grows with | Time |
| --- | --- | --- | --- |
| `status`, `picture`, `metrics` | A few kB for each node | The nodes | 3 s for other nodes |
| `top`, `tree`, `inspect` | The rows asked for; 2,000 branches | The processes | 20 s |
| `get`, `list`, `saved` | The rows asked for, or one value of 4 MiB | Nothing | 5 s for each read |
| `export` | A page at a time | What is exported | Unbounded |

## The library

| Request | Most bytes | Bound for a caller | Bound for a node | Time |
| --- | --- | --- | --- | --- |
| `send`, `call` | 72 MiB | 256 KiB on a congested stream or in its outbox | 1/4 for mailboxes; 1/4 for outboxes; 1/16 for streams | Held for 15 s; a call's timeout |
| `offer` | The same | Half of the mailbox | 7/8 of the mailboxes' budget, or 31/32 if the receiver is idle | Its patience |
| A save; a record | 1 MiB; 4 MiB | One commit at a time | The seats' windows; 1/64 | 5 s without seats |
| `publish`, `submit` | 16 MiB | The topic's pace; a million keys | The door; 1/32; 1/8 for keys | 3 s |
| A topic's `history`, `summary`, `scan` and replay | A page and one message | | 1/16; a seat reads 16 MiB ahead | 5 s for each read |
| An export | 8 MiB and one message | One call | One call for each kind | 30 s at first, if others wait |
| A write of shared state | 1 MiB | | A weight of 250,000 | 5 s |
| A read of shared state | The whole value, or its page | | 1/16 waiting to be decoded | 5 s |
| A subscription; a group's `publish` | The value; its backlog | 128 MiB, and three times what is free | 1/16 in number; 1/32 for backlogs | |

**What does not follow a small heap.** The streams may hold 112 MiB, so that the largest message fits. A whole value of shared state, and a subscribed one, must fit into the heap. The seats' overdue copies may take 24 MiB for each peer.

## The test

`verify/cases/run . limits/every-request-at-its-greatest` sends each request of the first three tables from up to 800 callers to one of three nodes. It found [W3091](bugs/W3091-pages-of-members-end-a-node.md). The suite does not run it, since it takes over four minutes on eight cores.

| Heap | Result, with that mended |
| --- | --- |
| 2 GB | It passes, in one run |
| 256 MB | One run passed all but the last request, and was then cut off by its time limit. Another passed the last seven |

Bystanders' posts were accepted beside each request, but not every one of them. While 800 callers posted, edited, deleted or sent signals, the door refused up to 27 in a few seconds as `overloaded`. Posts and edits to a room of 800 readers also made the node interrupt its clients. The door does not tell whose requests fill the node. The library's requests have no such case.

`limits/costs-follow-the-answer` times four requests at ten times the data. These are the medians of one run, in milliseconds:

| Request | Data | Once | Ten times | The first, at ten times |
| --- | --- | --- | --- | --- |
| An unread count beside an edit | 1,000 unread posts of 2 kB | 8.9 | 9.7 | 190 |
| A page of members, after a join | 8,000 members | 12.7 | 13.5 | 138 |
| A page of history after an erasure | 8,000 erased posts | 9.6 | 9.4 | 13 |
| An edit in a long run | 8,000 posts | 8.5 | 8.4 | 7 |
