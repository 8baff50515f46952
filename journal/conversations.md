# Conversations

**The problem.** Tried as a new user would try it, the chat delivered everything, and yet needed a second database. A post had no time. A list of 1,000 rooms took 20 seconds, and subtracting two numbers showed 138 million unread posts after a restore. A check of 200 ms [collapsed a room](bugs/W1550-a-slow-check-collapses-its-room.md). The cure was allowed to add nothing to a post's path but its time, and nothing to a sign-in.

Where an option below has no figure, it was ruled out by reading or by arithmetic, and was not built.

## The time of a post

| Option | What stands against it |
| --- | --- |
| The block's stamp, which costs no byte | It may go back, and keys and retention rely on that. It believes a step ahead for a second, and a time that never goes back would keep that for good |
| The clock that numbers the epochs | It follows the clock that is furthest ahead, so one wrong node would show in every room for good |
| Read the last record at each opening | That is one more read for each room of a recovery |
| **Six bytes in each entry, and the latest time in the head** | Each commit carries 8 bytes more, and each copy and frame 6 |

The time is this node's clock, held within what a majority has confirmed. It is one volatile read. The head's field also sorts a list, and outlasts the post. An entry has a flag for its time, and a head a bit for its field, so old rows need no migration. An old post shows its block's stamp.

On thirty machines a post takes about 3,100 bytes of the network, and the time adds about 100 of them, if ten nodes subscribe. That is arithmetic. `busy` and `death` were not run with and without this change alone.

## The list

| Option | What stands against it |
| --- | --- |
| An inbox for each user, written at each post | A post would cost a write for each member |
| Ask each room's owner | That opens 2,000 logs, at two syncs each |
| The read of a record, for each head | It sends the newest block along, and gives up whenever the seats differ |
| **One question for each shard, and then summaries of one page's rooms** | Every page reads all the user's heads again |

The highest head of a majority gives the order. A summary shows that head's newest block only if the seats agree on it, or the owner's head has reached it. A count is a difference of *stored* offsets, which have no leaps, from the first record that is still kept.

`verify/cases/run . conversations/new-device` has five nodes on eight cores. Each cell is three new devices, from the connect to the list, while their sign-in opens all rooms. Every count was right in every run.

| Run | Calm | One node killed | Restored | The server API, on sleeping rooms |
| --- | --- | --- | --- | --- |
| 2,000 rooms | 450, 296, 296 ms | 454, 284, 241 | 406, 318, 253 | 141 to 178 ms; none woken |
| The same, one commit earlier | 586, 325, 316 | 414, 247, 264 | 284, 261, 221 | 109 to 152 ms; none woken |
| An earlier script, whose rooms were awake | 336, 344, 294 | 134, 177, 177 | 596, 384, 373 | |
| That script on four cores, with only the quick compiler | 794, 365, 370 | 659, 205, 191 | **1,360**, 498, 464 | 152 and 155 ms; none woken |
| 10,000 rooms | 1,471, 757, 693 | 937, 586, 646 | 969, 457, 410 | 225 to 326 ms; none woken |

The one miss was a node's first sign-in after its start, on 0.8 cores a node. In these runs the seats had merged before the kill, so no summary needed an owner. `SummariesTest` and the fault run take that path.

The second run found 200 topics awake after a restart. Those were the signals of rooms with a recent mark, whose entities every recovery started again. A plain topic in memory now starts on demand.

## Read marks

| Option | What stands against it |
| --- | --- |
| A register of shared state | A late device would set a mark back, since no type keeps a maximum |
| In the room's head | Every commit would carry them |
| A log for each share of the users, folded into records now and then | It would make a mark cheap at any rate, but needs its own recovery and retention. It now takes [the overflow](#when-records-cannot-keep-up) |
| **A record for each user, which any node writes** | A write rewrites the record, and two nodes of one user fence each other |

Other devices are found by the user's presence, and members hear through the room's signals. So a mark needs no name or subscription of its own, and its notice can be lost. A notice has `through` and no `position`: the JavaScript client takes any notice's position for its own, and so may others.

`verify/cases/run . conversations/marking` has 4,000 WebSocket clients on three nodes and eight cores, and rooms of eight. Every client marks every post. Each figure is the mean of two phases with marks, less that of two without.

| Writes begin | Marks a second | CPU for a mark | `done`, p50 and p99 | Deliveries' p99, without and with marks |
| --- | --- | --- | --- | --- |
| One by one | 3,200 | 330 µs | 0.4 and 1.9 s | 4 to 11 ms; 11 ms |
| Together every 100 ms, with a profiler | 3,200 | 145 µs | 0.4 and 1.9 s | 10 to 165 ms; 16 to 22 ms |
| The same | 9,600 | 55 µs | 1.0 and 2.0 s | 4 to 8 ms; 8 ms, for a bystander |

The log's store changed between the first two rows, so not all of that gain is the tick's. What is left is flat: sockets, wake-ups and the compiler. For scale, a post with its eight deliveries took 1,200 µs in the last row. On four cores, shared with the clients, that load delayed deliveries by up to 2.5 s. The clients' one thread was 80% busy on eight cores, so it is the likely cause, but that run had no bystander.

### When records cannot keep up

A node writes at most 500 records a core and second, so with more users than that marking, most marks were answered as unconfirmed. A node that is a second behind now sends its marks to 64 durable topics, many in one message. Their export hands them to the same writer, and `Exporter.whenSafe` keeps each message until its marks are in their records. A list asks a topic's owner only while that topic keeps something. A log for every mark would cost a quiet node two more commits for each.

[Five nodes in one JVM](../experiments/marks-in-a-crowd) on eight cores, with a budget of 5,000 writes a second in all, took 30,000 marks a second from 100,000 users. Each row has the last three of four phases of 20 s, in one run.

| Build | Confirmed within their phase | `done`, p50 and p99 | CPU for a confirmed mark | A user's marks are read in |
| --- | --- | --- | --- | --- |
| Records alone | 12, 21 and 30% | 3.2 to 3.9 s; 8.7 to 9.6 s | 1,123, 410 and 255 µs | Under 1 ms |
| With the log | All | 0.3 s; 0.5 to 0.6 s | 135, 101 and 81 µs | 26 to 32 ms |

In the first phase, on cold code, 9% failed with the log and 58% without. No read lacked a confirmed mark.

**What stands in the way.** Of the CPU, the log's own code takes 3%. The rest is flat, and includes the records' writes, their notices and the compiler. Notices still go out with those writes, so at the target's size, with all marking, they would by calculation be four minutes late. A receipt costs about as much as a post, since it passes through the room's signals.

## Slow checks

A check in the author's session would run again after each reconnect, and a blocking one would stall its deliveries. So the room starts all checks at once, and shares one between the tries of a key. A ruling is tied to the text, or a key that had passed once would carry anything through.

| 60 posts, each checked for 200 ms | Time | Checks | Given up |
| --- | --- | --- | --- |
| `b09d7e51`, as the trial measured it | 58 s | 284 | 40 |
| `9946d3e8` | 20 s | 103 | 0 |
| Now, with a blocking `mayPost` | 1.1 s | 60 | 0 |
| Now, with a webhook | 1.2 s | 60 | 0 |

Four tests had held a room up by blocking in `mayPost`, and now do so in `checkPost`. One had crashed rooms there, and now does in `onPublished`. Their assertions are the same. The cases on real nodes that post `boom` no longer crash a room with it.

## Push

Who was offline is worked out in the export, which already has every post at least once. Presence alone would miss the users of a node that has just died, so each session's node must vouch for it. In a room of 3,000 the backend had all 2,900 offline members after 0.7 s. It costs a read for each member and batch, which was not measured under load.

The first version went by a list of members that might be incomplete, which a separate review found as [W1640](bugs/W1640-a-push-trusts-an-incomplete-list.md). A room then waited for a complete list, so a death delayed its push and its export by up to a minute. Now the members on the list are told at once, and the rest when it is complete. Until then the posts are not safe, so the next owner would export them again. In `moderation`, with a node dead, 32 of 60 posts had arrived after 15 s before this change, and all after 0.7 s with it.

## The Java client

One set of cases could have been a file of scripts with two interpreters. Instead the JavaScript tests steer the Java client through a pipe, with their own sockets and clock, so all 34 hold for both. It compiles against Android's API level 26, and was not run on a device.

## Left for later

- A user's own posts count as unread until it marks them.
- A join has no time, so a new room without posts is last in the list.
