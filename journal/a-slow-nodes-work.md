# A slow node's work

## The problem

On thirty machines a post's p99 was that of the two or three whose hosts took their cores. The samples of run 17 show two kinds. These are means over seconds 32 to 60, in calm.

| | A sound node | Node 8 | Node 12 |
| --- | --- | --- | --- |
| Cores: stolen; used by the node; idle | 0.1; 2.8; 4.4 | 3.0; 3.1; 1.2 | 3.4; 3.6; 0.6 |
| A task waits for a worker; for the network's loop, ms | 0.2; 0.8 | 1 to 7; 2 to 12 | 32 to 279; 22 to 47 |
| Pauses in a second, ms | 11 | 26 to 46 | 54 to 89 |
| Its own clients' typical post, ms | 37 | 48 to 81 | 240 to 760 |
| Their posts that it set back, a second | 0 | Under 150 | 9,500 to 13,200, of 13,300 |

**A node with enough cores left does its work.** Node 8 lost as many as node 12, and was only some tens of milliseconds late. No lock, serial thread, hedge or spinning thread held it up.

**The second arises where the work does not fit.** Node 12's cores were also slower, by about a third. Its workers are ordinary threads among twenty, so theirs was the queue that grew. That closed its door, and its clients' posts took up to 10 s with their retries. Refusing them all spared it 0.1 cores, since its work comes from its peers. The collector took 0.41 cores against 0.15, probably since what waits is promoted. Posts to its rooms were 2% of everybody's, and set the other nodes' p99 at 360 ms.

The thefts lasted for minutes, and seldom for under 15 s.

## What can be moved

By node 12's profile, in cores:

| | Costs it | |
| --- | --- | --- |
| Its rooms | About 1.1 with all of them | They move |
| Its part in commits | 0.3 for the writer | A home that is passed over gets each commit later, and a question from the spare too. So that spares it nothing |
| Sealing | 0.3 | It is paced by the clock already, and memory lets it wait for only a part of a minute |
| Compaction | 0.3 to 0.5, for 8 s in that minute and a half | Left alone. Without `CAP_SYS_NICE` a thread that has been set aside cannot be brought back |
| Merges and repairs | Under 0.05 | They give way already |

A move costs the node that is left about 0.5 ms, by the excess of its names' thread, or as much as five posts to that room. All rooms of this workload get about 0.2 posts a second, since the large ones have more deliveries and no more posts. So **a move pays after 25 s,** and to move the busiest first had gained nothing there.

## The design

| | Before | Now |
| --- | --- | --- |
| What is measured | The steal of the whole machine | What the node neither uses nor finds idle on its own cores. That covers hosts, neighbours and cores that it may no longer run on |
| It stops hosting | After 10 of 16 s with waits of 50 ms | Also after 4 of 8 s with waits of 5 ms, if a quarter of its cores is denied and under a quarter idle |
| A process leaves | In the order of all that it ever handled, 64 at a time | Once it has handled five messages since then, 256 at a time. Quiet ones go at 100 a second |
| The moves end | 20 s after the symptoms | 4 s after them, and go on if they return |
| One that cannot finish its work | Is cut off after 30 s | Stays |
| It hosts again | 20 s after the symptoms | 20 s after its former work would fit again, and doubly so after each relapse |
| Its share comes back | Never | A minute later |
| Its streams' beat | Longer above 62% of all its cores, which it never reached | Longer while it lacks cores |

To keep a process until it has cost as much as a move is the rule for renting skis: at most twice the cost of the best choice, however long the lack lasts. It also keeps work from going in circles, since each further move must be earned again. A majority must be four times quicker, as before. For the early sign it must not be squeezed itself, so nodes that share their cores do not yield.

Busy clerks [get away](bugs/W2731-a-busy-clerk-stays-on-a-slow-node.md) too.
