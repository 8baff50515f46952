# Telling from outside

**Problem.** A busy or starved node left its clients live and silent for 14 to 24 s ([W2460](bugs/W2460-a-late-node-leaves-its-clients-in-silence.md)). Each earlier cure added a deadline, and each deadline needed the workers that were late.

## The design

1. **Work that a subscriber is owed has a date** (`WorkDate`): a frame from when it arrived, with its way on the stream, and a signal from when it fell due. A relay's step gives its date to the mail that it sends, and one forwarder passes it on.
2. **A thread reads the workers' queues ten times a second** (`Backlog`), and asks each task for its oldest date. It also keeps one dated probe among the arrivals, for the timers that have none.
3. **At 4 s the node has lapsed** (`Lateness`). The same thread writes `interrupted` to every socket (`Guard`), and sends plain subscribers `Suspended`.
4. **Readers go on as they were,** so a lapse causes no fetch. A `Live` during it is followed by `Suspended`. Once the backlog has been under a second for a second, the sessions repeat `Live`, at the pace of sign-ins. A client whose session has had no turn within 27 s is closed with 1013.

No node ends or sheds for being late. `Lateness.backlog()` is the measure for those that must give way.

| Option | Why it lost |
| --- | --- |
| A probe through the queues | A process with much mail needs many turns. Its mail grows old while each wait stays short |
| Count open work by its date, in counters for each worker | Every way in which mail is dropped must release its count, and one leak lapses a node for good. A slow client's mail cannot be left out of a sum |
| Look at every session and relay | An idle node with a million sessions would pay for it. Reading the queues costs in proportion to what waits |
| Tell only the clients that are late | Every path to a client would need a date. A lapse of the whole node also covers those that have none |
| Hold `Live` back under a lock | The guard would wait for a blocked client, and a new client would lack its position |

These were reasoned, and only the winner was built.

## What does not count

- **A process that is slow by itself.** A running task is in no queue. Sixteen times the length of a turn is taken off its mail's age, and one that has fallen a second behind by its own doing is excused until it has caught up.
- **Time in a braked lane,** where handlers that compute wait so that others are served. On a starved node it does count.
- **Recovery,** which has no deadline. The head that follows an untold move used to wait among it. It is now a signal if readers have missed messages.
- **One slow peer.** A way counts for 3 s at most. The stream ends itself at 4 s.
- **0.75 s of a dead node's silence.** Its signals took 3.2 to 4.3 s in earlier runs, so a lapse at 4 s would interrupt the bystanders of an ordinary death. It comes at 4.75 s.

## A wrong guess

A fixed 4 s was too late on a starved node. Telling 2,000 sockets took 0.6 to 1.0 s there, and the collector paused for up to 1.9 s. The longest silence of six runs was 4.6 to 4.9 s in five, and 6.8 s in one. In that one a ping took 2.4 s too, and no pause was logged: it is not traced. So a node that gets under 30% of its cores lapses sooner, at 2 s with 15%.

## What is left

- No thread runs during a pause of the JVM. Clients are told at its end.
- A process hears `Suspended` only in a turn, and a plain subscriber after the mail that it has. Only `Lateness.watch` needs no worker.
- Posts that an `Audience` holds back lose their dates, and a session's own timers have none. On a node that is late with nothing else, such a signal can take 6 s.
- A quick subscriber that shares its behaviour's class with a computing crowd waits in the same braked lanes, and is not suspended for that.
- A node that stays behind kept its clients, until it learnt to [shed them](shedding-clients.md).

## Cost

A mailbox entry has four bytes more, and a process nine. A frame reads the clock once or twice more, and a delivery writes a few fields that are in the cache.

Each figure is one run, with durable posts, on eight cores of a machine whose other cores were full. The last column also has other fixes of the same day, such as a room's check of its authors, so the figures cannot tell which change costs what. All audits passed, and no node lapsed.

| | Release 0.1.0 | The lapse | And a fresh `Live` | With other fixes |
| --- | --- | --- | --- | --- |
| Three nodes, 80,000 messages a second each: cores a node | 1.00 | | | 1.11, 1.06 |
| The same: p99, ms | 12 | | | 20, 14 |
| A death among four nodes of 20,000 users: cores a node | 1.24 | 1.28 | 1.35 | 1.30 |
| Sessions back, s | 7.4 | 6.1 | 7.0 | 7.8 |
| Bystanders' worst second, ms | 1,008 | 428 | 864 | 655 |
| Heap for a process, bytes | 2,839 | 2,852 | 2,857 | 2,867 |

| The longest wait with neither a post nor a signal, s | Release 0.1.0 | Now |
| --- | --- | --- |
| `busy-hour` | 14.0 | 4.3, 3.9 |
| `starved-node` | 23.9 | 2.8, 2.6 |
| `starved-node-unprivileged` | 24.2 | 2.9, 2.8 |
