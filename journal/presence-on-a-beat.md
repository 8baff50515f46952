# Presence on a beat, and the rounds of a join

**The problem.** On thirty machines shared state took 0.34 cores a node. A node there makes 1,600 writes of presence and 80 of lists a second. A join took five times as long as a post, and the set-up left half of the cores idle.

## Shared state

The profile had no peak, so the steps were counted. A store took over 200 turns a second, each with two syncs, since any write of a list, read or job of repair forced one. Homes of a busy shard always differ by what is on its way, so every offer led to an outline and a pull that brought nothing. And each `track` and each death woke the protocol's thread.

| Change | What it removes |
| --- | --- |
| Entries of the class `RECOVERY`, and a flow of removals, leave together every 200 ms | Four of five messages of presence among 29 peers |
| While lingering writes keep coming, all jobs of a store wait for their turns, unless a line is long | Turns and syncs: 203 a second became 59 |
| In calm, only every third offer of a shard that keeps changing is compared (`FlowingShards`) | Two of three pulls. Offers of stand-ins, of still shards, and all for 15 s after a loss or a new view are compared as before |
| Tracks and deaths share a wake-up every 20 ms (`UnhurriedIntake`) | About 950 of 1,600 wake-ups a second |

The first three were measured only together. Each figure is one run, in cores a node.

| | Before | After |
| --- | --- | --- |
| Eight nodes in one JVM on four cores, with those rates; the first three changes | 0.184 | 0.109 |
| The same: a write of a list, p50 and p99 | 21 and 62 ms | 33 and 56 ms |
| The same: an entry of presence | 86 and 161 ms | 149 and 259 ms |
| Thirty machines; all four, beside others' changes | 0.31 to 0.34 | 0.19, and 0.25 in a later run on starved hosts |

**Not built.** Presence off the disk would gain nothing now, since it shares the lists' syncs, and its homes would have to be told again after a crash. Presence only for watched users would remove nine tenths of it in this workload, but not in a chat where everybody has friends, and push asks about anybody.

**What stands in the way of 0.08.** A node still gets about 1,700 frames a second, by count, and each costs some 30 µs with cold caches. Over 700 belong to the lists: a write goes to three homes, and a removal first asks them. With 29 peers those share a message only if a join waits for 100 ms more. Merging takes 0.024 cores, the syncs 0.024, waking 0.028 and decoding 0.013. Nothing else is over 0.012.

So two weaker promises stay. An entry costs about a tenth of a sign-in, and no recovery has that to spare, so a crowd's presence still waits for up to 20 s. By count it may take longer after the loss of a zone, since only 512 entries are on their way beside other writes, which is about 7,000 a second. That was not measured. And a write beside a late home may still take 2.3 s, since that budget is what keeps a flow of any writes from doubling.

## Joins and the set-up

| Change | By itself |
| --- | --- |
| The clerks are dealt out in turn, 2 or 3 to a machine where there were 0 to 8 | 14.7 million memberships take 45 s on thirty machines, where they took 90. Others' changes are in that too |
| No spare for a seat that is a moment late ([W1672](bugs/W1672-a-join-goes-unanswered-in-calm.md)) | Four nodes of two cores are set up in 29 s, where they took 48. A change's p99 is 249 ms, where it was 516 |
| A clerk keeps its promise after a stale answer | The next try takes one round at the clerk in place of 3.5. That is counted, and not timed |
| A node of a large cluster has 64 writes of records open for each member | 512 at 30 ms a round allowed what thirty machines reached |
| The set-up's waves of sessions do not wait for presence, and a crowd's presence does not linger | Each wave had waited for a second of calm, and then for its presence |

The last three rows have had one run on thirty machines, of which eight were starved of their cores, so it shows no gain. Its sessions took 40 to 57 s, against 45 to 52. **Its memberships took 200 s.** A starved node's clerk had 50,000 imports in its mailbox, out of the 123,000 that all nodes keep open. So a crowd goes at the pace of its slowest clerk, and dealing them out puts some on every slow machine.

**Tried and dropped.** A clerk that waits with its save until a quarter of its users are ready. Five nodes in one JVM took 279, 256, 272, 259, 233 and 223 µs for an import, without it in the first, third and last two runs. That is the compiler's progress and no gain. On full cores the batches fill by themselves.

**Not built.** The note could be saved beside the promise, if the clerk's lease stood in for the save as the fence. That spares one round of about eight, and would make the lists depend on clocks.

**What stands in the way.** A first join is about eight and a half rounds in a row: the room's name and head, the way to the clerk and back, promise, note (one and a half), commit, list, and the subscription. A post is two. So a join's p99 is 3.5 to 6 times a post's, and reaches its 3 s once a post's is over half a second.
