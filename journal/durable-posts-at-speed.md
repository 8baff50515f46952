# Durable posts at speed

**The problem.** At 100,000 posts a second on 3 nodes of 4 cores, [durable topics](durable-topics.md) had a p99 of 256 to 6,816 ms, and the aim is 25. Nothing had been profiled.
Each opening read up to 8,192 records, and clients missed the posts before their user's leave. **The rate now holds, with a p50 of 8 ms. The p99 is still missed, at 49 to 83 ms.**

## The roofline

Twelve cores give a post 120 µs. Each of three seats needs about 1 µs to find and change its name's memory, which is cache misses, and under 1 µs for a bare append. With the holder's work and two copies through TLS, durability should add 10 to 15 µs.
A post should wait 1 ms for its batch, and one and a half syncs of 0.8 ms. RocksDB writes each page and each row twice, about 130 MB/s a node.

## What the profile showed, and what was done

| Found | Done |
| --- | --- |
| Each post woke the log's thread, under a lock that this thread then spun on. Requests gathered only behind it | `Gathering`: commits wait in front of it, paced by a token bucket |
| Each request was a job of the store, an entry in two maps, and an answer | One of each for a message |
| The codec took a quarter of that thread. Each seat decoded a commit and the head before it, and encoded both again | The holder encodes once, in the disk's format. `Appender` works on the bytes, after a prefetch of the batch. `FastPathTest` holds it to the general path |
| Each acknowledgement woke a worker, and each receipt was a future | Four queues for all topics. What is in flight is one young object |
| One thread wrote a batch and then waited for its sync. At 55% busy, each longer cycle made the next batch larger | A pipeline: a second thread syncs while the next batch is written |

The first four were measured only together, on three saturated nodes of 2 cores beside much other work, once each. The figures are µs a post on all nodes, from sampled profiles.

| | Posts a second | The log's thread | The store's | In all |
| --- | --- | --- | --- | --- |
| Before | about 43,000 | 14 | 17 | about 125 |
| After | 51,000 | 9 | 15 | 105 |

At full size, `steady --durable --rate 380000`, each row is one run on a quiet machine. All took 100,700 posts a second and refused none after the warm-up. They also have that day's faster delivery.

| | p50; p99 in ms | p99 of the median second | A commit, mean of each 10 s | Cores a node | Audit |
| --- | --- | --- | --- | --- | --- |
| The first four | 17.5; 49 | 41 | | 2.6 | **failed** posts in a warm-up that was overloaded for 20 s |
| The same, later | 16.9; 80 | about 56 | 13 to 33 ms | 2.8 | passed |
| With the pipeline, just before that run | 8.4; 83 | 31 | 5.7 to 6.9 ms | 2.9 | passed |
| JetStream between those two, at 100,000; at 50,000 | 482; 2,458. 4.4; 42 | | | | |

The 83 is mostly the run's last second, with 174 ms; its cause is not known. A sync takes 0.8 ms on average, but up to 26, and a write up to 41. Young collections take 16 to 25 ms, every 7 s on each node.
The log's threads and RocksDB's still take 40 µs a post, so **three to four times the roofline**. Pages in files of their own, and rows without RocksDB's journal, would halve the bytes. That was not built.
In a probe of this disk, overwriting a file or direct I/O took 0.3 to 0.4 ms where appending took 0.5 to 0.7, but each had a p99 of 8 to 20 ms beside flushes of 32 MB.

**Wrong guesses.** That the count of open writes and the topic's lock were dear: the former is 2% of the workers' time. That decoding was most of a seat's cost: `seat_commit_us` went only from 5.7 to 5.0 µs on its thread, and no longer counts making the commit. Over half of it is RocksDB.

**Packets.** Each message earns a pause of 0.2 ms, up to 5 ms. So by arithmetic a node among 30 sends under 6,000 messages with commits a second, where 2 ms allowed 14,500; among 120 the bound is 24,000. Neither was run. `saves_per_s` is 35,500.

## Openings

Keys are read back in pages that grow from 16, until one reaches beyond the last minute. Reading them only at the first keyed post was again rejected, as `publish` would have to block. So an idle room still costs one small read.
A node begins 30,000 openings a second at most. Neither change was measured alone, nor with long histories.

| `--durable`, once each, before the pipeline | All live after | Before | Aim | Missed | Gaps | Audit |
| --- | --- | --- | --- | --- | --- | --- |
| `node-death`, for 25 s | 5.3 s | 6.3 | 4.5 | 0 | 0 | passed; calm p99 about 10 ms, worst second 444 |
| `two-deaths`, for 30 s | 8.8 s | 14.7 | 7.5 | 0 | 0 | passed |
| `partition`, from the heal | 15.9 s | | 4 | 0 | **10** | **failed**: shared state took over 3 s to agree |

They were not run without `--durable` beside this. With one link cut for 75 s, none of four clients, nor the poster, missed any of 425 posts.

## A leave stores its position

Before a leave is written, its session stores the join and the room's head in `left/USER`. A session that loses a room in which it is not live reads those, pages through the history, and only then tells `left` or follows the next join. The reader and an ordinary sign-in are unchanged.
Having the leave wait for its own session would not serve the user's other devices. The price is that a leave needs its room in reach. A user's last rows stay until its next leave.

**The ten gaps are to a later join**: the user left and came back while a client was cut off, and others posted meanwhile. That hole must be told, and the audit forbids `left` to a member, so it is a `gap`. Zero would need a new notice, or posts from outside the membership.

A client that still counts as live gets no remainder, nor does one that never had a position in the room. A review noted that a leave which waits in a slow session stores the head as of then, even if others have removed the user just before.

## Heads go in the end

A sweep now also deletes a head with only a chain, 30 days after its age has passed since its last commit. A holder commits every two to four days, so a quiet topic with subscribers keeps its epoch.
Two traps were seen beforehand. One clock that is far ahead would delete live logs, so the earliest clock of all seats counts. And an old disk's log could pass for the start of its successor, so a first epoch's number is its ballot's minute.
`DurableExpiryTest` fails without each of these three, and has the exporter's gap. No random scenario or model abandons a head.

## Checks

`records` again demands three whole homes in a group of three, after one more post or a sweep. A new check of recorded losses gave [D380](bugs/D380-a-full-disk-passes-for-an-old-one.md).
The simulated disk now keeps writes apart until their sync, and `log-answered-before-the-sync` fails each of three seeds. The benchmark's client takes posts of a room that its sign-in omitted, from its kept position; the audit is unchanged.

**Review.** A separate model review read all but the pipeline, and found no wrong answer and no weaker test. An outside check found [W411](bugs/W411-a-post-follows-the-clients-own-leave.md).
After that review, 300 fresh seeds each of `logs` and `records` passed, and 15 of `durable-topics`. It ran no real nodes. By reading only, a stored leave ends where the room was when its session took it up, even if the user had been removed a moment before.
