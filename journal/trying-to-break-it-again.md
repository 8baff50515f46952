# Trying to break it again

New model reviews took the core, the chat and the operator's tools at `8194a745`, by [the same rules](trying-to-break-the-system.md). Others then attacked each group of fixes, and the fixes of those. Each bug has [a page](bugs/README.md) that says who found it.

| Who | Finds | The worst |
| --- | --- | --- |
| The core | 6 | With no fault, a move dropped what a process had sent to a slow receiver (N41) |
| The chat | 8 | With one link cut, a client's healthy rooms stayed silent until the heal (W28) |
| The operator's tools | 5 | A drain never ended beside a sender (D35). No confirmed write was lost |
| Four model reviews of the fixes | 12 | A burst of normal ends was reported as `NO_CONNECTION` (N48) |
| Five model reviews of the fixes of those | 12 | A list that said it was complete counted two subscribers as one (T35) |

**Most of the later finds were caused by fixes.** The cure of W10 was worse than its bug and was undone, and so was one of S10. The last bug hunt still found something, so the list is not complete.
A model review of N51 and D37 found N54. The last changes of T35 and W31 were only read, and the latter's load measured. D31 and W26 were attacked only by reading.

## Every run of the checkers
The fixes went in as one commit, `823ce348`. The commits that these pages name between `8194a745` and that one were steps towards it, and are not in the history.
No rule was excused. Other work ran on the machine's other cores. The outside checker is the copy that knows the new field of `NodeEvent.Down`.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `8194a745` | The outside checker: default and light, each also with only planned events; a higher load | 8101 to 8104; 8108 | Passed |
| | Its copies with disk faults, restores and replaced nodes | 8105, 8107, 8109 | Passed |
| | | 8106 | **Failed** NAM-9 once: a process that nobody used had no holder for 41 s around a restart of all nodes, on saturated cores. The checker counts from a node's launch, and that node joined 18 s later |
| | The outside checker with the load of six cores on three | 8110 | **Failed** 82 times. Those that were read are [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md), and a killed process's lost sends by name |
| | The chat's checker, with the mended rule `close` | 8201, 8202, 8206 | Passed |
| | | 8208 | **Failed**: two sign-ins took almost 11 s, while two of seven nodes were dead and links flapped. Not traced |
| Among the fixes | The chat's checker | 9301, 9411, 9412 | Passed |
| `b42483b1` | `bin/verify sim`, 2,640 runs | 120 from 81000000 | Passed |
| `ca29ee27` | `bin/verify faults --only RESTART_BESIDE_HUNG_DISK`, five nodes on four cores | 8502 | **Failed** before any fault: on saturated cores one node always had shards to hand over. Probably O4 |
| | The same at a fifth of the load | 8502 | It recovered, but **failed** `Progress` by a mistake of the check, as below |
| `fd934e7f` | The same on eight cores | 8503 | Passed |
| `6be71b26` | `bin/verify faults --nodes 7` on eight cores, 88% busy | 3205 | It recovered after every storm, but **failed**: one write of 43,674 had its outcome after 5.14 s (O4). At a fifth of the load it passed |
| | | 8504, 8505 | Passed |
| `6e868fba` | `bin/verify sim`, 2,420 runs | 110 from 82000000 | Passed |
| `9013eff4` | The outside checker: default; light | 8506; 8509 | Passed |
| | At the default load with only planned events | 8508 | **Failed** once in 1.5 million cases: [N53](bugs/N53-a-leave-beside-a-stop-keeps-a-process-down.md) |
| | At the light load with only planned events | 8511 | Passed |
| | `bin/verify faults` | 8512 | Passed |
| | The chat's checker, unchanged; the same at `b42483b1` | 8507, 8510; 8501 | Passed |

**`Progress` could fail wrongly under `--slowdown`.** The chat's clients also dial the three spare machines, which do not run, and tried again only at their next step, which was slowed too. That probably explains seed 7531 as well.
It has since been mended: a slowdown thins out only their posts and changes of node, and they dial and join as often as at the whole load. The check's rules and deadlines are unchanged. `ChatClientsTest` failed without that.
Two runs of seed 7531 at a sixteenth of the load failed on the way there. In one, a client had never come to ask for one of its joins. In the other, nobody asked for three names in the last 7.5 s, so the contests for names are now slowed by four at most.

## Tests that were changed
A separate model review read each.
- `TopicsTest#aSubscriberIsListedOnceWhileItMoves` demanded a complete list before the new run had subscribed, which was T31. It demands the same names in every list, and a complete one within 2 s.
- `UpgradedEntitiesTest#fieldsThatOnlyStandInsHaveAreKeptToo` demanded an earlier run's value of a field that the last run had written. It now demands the last run's, and a single value.
- Two stories of `SlowReplaysTest` lost their limit of 2 s, and a model review showed that a slower build then passed. They have limits on time again.
- `MovingALongLogTest` pins its topic first, and five stories of `UnfoundHolderTest` refuse the early fetch. They are as strict.

## A test that failed now and then
`UncountedMailTest#exitsOfProcessesThatHadLinkedToTheReceiver` ran out of heap in a full run of CI. Alone on 16 cores it did so once in 18 runs, and once in 8 at `8194a745`. That heap held 134,680 visitors that were still running, and only 9 MB of letters.
The test means to have 5,000 visitors at most, but each gave its permit back before it linked, so any number could wait for the receiver's lock. Each now gives it back after it has linked. The number of exits and the heap are unchanged.
A separate model review saw it still fail without the fix of R7, in five runs of five. It then passed 25 runs on 16 cores, but visitors that are dying still have no strict bound.
Nothing in Troupe holds back a thread that spawns faster than its processes can finish.

## Tests that failed on four cores
`BenchTest` failed three of its nine stories on four saturated cores, each for a late signal or repair, with no delivery lost in the one that we read. There was no control at that commit. On six cores, at `b42483b1`, all nine passed.

## Leads that nobody has followed
All are by reading, unless they say otherwise.
- One random seed of the simulator's `node` failed: a kept process that was being stopped let senders in 50 ms before its 30 s were up, and ended as `UNFINISHED` with a message by name unhandled. The promise allows that, but `NodeScenario.mustHaveWorked` does not excuse it. Seeds 1 to 160 passed.
- In the simulator, a slow consumer that was moved while it had over 35 s of heavy rows in its mailbox was killed with the rest, as the stop timeout says, in about one run of eight that moved it. Its own limit was 8 MiB, so they had come as an overdraft. That was so before and after the fix of N54.
- A drain was seen to wait for as long as its disk hung.
- In one run of N47's story, 20 of 2,400 offers were counted neither accepted nor refused. In one of N49's, under cuts, 43 messages came after their sender's `Down`. A later run of that story had one, and 1,222 lost rows with 20 signals of `NO_CONNECTION`. None of these was examined.
- A rolling restart was seen to spread one inherited doubt (L11) to every member. None can then be drained while a node is listed, until `down`.
- Upgrades between versions of Troupe, clocks that jump and running out of files were not tried this time.
