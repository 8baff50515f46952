# Shedding clients

**Problem.** A node that had fallen behind stayed there ([L2600](bugs/L2600-a-node-stays-behind-after-a-surge.md)). On [thirty machines](thirty-machines-for-the-release.md) the two or three that their hosts starved set every figure, and took as many of a lost zone's clients as the others. A node could hand over its rooms, but its clients only all at once, after half a minute.

## The design

1. **A replay is cheap.** It goes out 16 KiB at a time, a text is copied in runs, and an equal post finds the frame of another page.
2. **Readers that lag slow their rooms.** A lapsed node holds a busy topic's probe for 4 s. That slows only topics whose readers are mostly there.
3. **A node is *behind*** if the mean of its [backlog](telling-from-outside.md) over a second is 1 s, or 100 ms while it is denied a fifth of its cores. It then asks its peers each second how they fare. Calm nodes say nothing.
4. **It refuses sign-ins** after two such seconds, or two in which a sign-in takes a second, and for three seconds at least. But most of its peers, or half if it is starved, must have had at most half of its wait for a while. So the node that is best off never refuses, and a crowd flows to the quicker half.
5. **It sheds whole users** after three, unless its backlog is shrinking by a fifth a second. The share is 0.5% a second, and 1% more for each second behind, and up to 2% more for denied cores: 5% at most. Peers grant sign-ins by their idle cores, divided among those that ask.
6. **It goes on refusing** until it has had idle cores for 5 s.

An urgent process decides, and a thread of its own closes the sockets, so neither waits in the workers' queues. Nobody is sent back when the cores return. The emptied node then grants the most.

| Option | Why it lost |
| --- | --- |
| Refuse whenever the node is behind | After a lost zone all are, and nobody could sign in |
| Put the grants into `Health` | The library knows no clients, and its places are for one node in six |
| Refuse the posts of every room that has a reader on a late node | One slow machine would stop all rooms |
| A large cache of frames | A lag of 30 s is 100,000 posts. Encoding one now costs less than keeping it |
| Shed single sessions, with a lasting iterator | The user's forwarder and relays would stay, and they cost most |
| Delete the rest of a node that stalls | Applications other than the chat have nothing else. It stays as the last resort |

These were reasoned, and only the winner was built.

## Runs

Each is one run on eight cores of a busy machine. Its calm load took 1.7 of the node's two cores, where it took 1.3 when the bug was found.

| | Live again after the surge, s |
| --- | --- |
| Release 0.1.0, by its report | Not after 60 |
| A cheap replay, and shedding | 45 |
| And a probe that is held for the backlog | 43 |
| Held for 4 s | 46 |
| Pages that their sessions write, and lasting refusals | 40 |

The case looks every 5 s and gives up after 45, so the first three passed with nothing to spare. Its script took a whole core to read the replay, and the other nodes had little room. **Holding the probe showed no gain here:** the lapse comes 4 s into the surge, and the rooms refused only a third of the posts in its last 5 s. Those three had [W2701](bugs/W2701-gathered-frames-wait-for-a-late-loop.md).

In `three-starved` all 2,500 clients were live within a second of its end, in each of three runs on successive builds. 403, 222 and 181 had moved, of which 27, 6 and none moved twice.

On thirty machines, run 18 had the first version and other changes. Its calm p99 was 241 ms against 696, and the zone took 45 s against 62. Six nodes shed 4,000 to 66,000 clients each. It still had 21,458 sign-ins of over 5 s, 78% of them on one node.

The changes were not timed one by one. In a replay the node delivered 125,000 to 190,000 posts a second, against the 45,000 to 65,000 of the bug's report.

## Wrong guesses

- **A share of the clients was the only limit.** But ending a session costs what 25 to 40 s of serving a quiet one does. At 2% a second, a node with 530,000 would have spent over a core on it, fallen further behind, and so shed faster. Now it ends 600 a second for each core that it has. That was caught by counting, and not in a run.
- **The probe was held for as long as the backlog.** That leaves out the wait in the streams, and the rooms accepted as much as before.
- **Denied cores meant a starved node.** Nodes that share cores deny them to each other, and refused in turn for a second or two. A peer must now have more idle cores than the asker.
- **A starved node took clients in each good second.** In `three-starved` 27 of 2,500 clients moved twice.
- **One second's figures were enough to compare nodes.** In run 18 the doors reopened every second or two, and at each lapse, whose telling delays a round. In `dense-death` all three survivors refused in turn. A refusal now lasts, a long wait is remembered, and equals need a majority.

## The benchmark's clients

They live in their node's JVM, and used to wait for that node. A real socket to another node would have left the client's work on the starved one. So the client itself moves, through a log like those of a kill, and its first node goes on drawing its posts. With every reconnect made into a move, a run of five nodes with two kills and one of four separate machines lost and repeated nothing. Those made-up moves failed their audits, as they must. The first, on full cores, also counted 21 late signals. They were not followed up, but the second showed the audit taking a move for the late signal of a death, which is mended. In run 18, 4,616 deliveries went unaudited. By reading, refused clients had left a doomed node before it had saved them, which they now do first.

## One measure

The forwarders' late timer is gone, and they, the sessions, the guard and shedding all read the backlog. Three others stay. The door's probe must react in milliseconds, the scheduler's count of recovery is of work that has no date, and a node yields its rooms at waits of 5 ms, which ten looks a second cannot see.

## What stands in the way

- A client knows nothing of the grants. It finds room by being refused, and each refusal doubles its backoff.
- Users who have moved make no joins or leaves, and posts during a move count as replayed, so they are in no p99.
- A dense node sheds half a percent a second, so a theft of 20 s is over before that has helped.
- After a lost zone the survivors are idle for 13% of the time, so they grant nearly nothing, and only refusals steer.
- In run 18 about 1,300 sign-ins on one lapsed node took 20 to 56 s. Sessions that have yet to be live are shed no sooner than others.
