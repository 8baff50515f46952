# The last check

[A fourth bug hunt](the-fourth-bug-hunt.md) has since followed, with more fixes and runs.

A third bug hunt took the core, the chat and the operator's tools at `823ce348`, by [the same rules](trying-to-break-the-system.md). Meanwhile [the last group's leads](trying-to-break-it-again.md#leads-that-nobody-has-followed) were followed.
A separate model review then attacked each fix on real nodes, except that T37 and W35 were only read, D41 changed only the guide, and R17 came too late. Each bug has [a page](bugs/README.md).

| Who | Finds | The worst |
| --- | --- | --- |
| The core | N56, T38 | Two overlapping drains lost the log of an idle topic (T38) |
| The chat | W36, W37, W38, D46 | A list that said it was complete lacked members for good (W37) |
| The operator's tools | D43, D44, D45 | `status` was well while a home lagged, so the guide's way of replacing folders lost acknowledged writes (D44) |
| Five model reviews of the fixes | W39, W41, and a cost of N52's fix | The fix of W33 let a few users take all of a node's sockets (W39) |
| The benchmark | L14 | A workload that passed at `fd9fed19` fails |
| CI | R17 | A sender stayed held back although its receivers were stuck |
| The simulator | N57 | A call that a leaving holder turned away can wait for over 15 s |

**Every bug hunt has found new bugs, this one too.** So expect more.

## The reviews' runs of the checkers
No rule was excused. Other work ran on the machine's other cores. The reviews' own checkers are left out; what they found is in the table above.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `823ce348` | The outside checker, light | 10101 | **Failed** NAM-9: N56, since fixed |
| | The same: default; with only planned events; light on seven nodes; light and planned | 10103; 10102; 10105; 10107 | Passed |
| | A copy for three to five nodes | 10104, 10106 | Passed |
| | The chat's checker | 10203 | **Failed** `sign-in`, at 10.6 s with three nodes killed, and `close` |
| | A copy with more kinds of client and fault | 10204, 10207, 10209, 10210 | Passed |
| | | 10206 | **Failed** `close` |
| `59dfd86d` | The outside checker, light and planned | 8508, which had shown N53 at the default load | Passed |
| `41c8df57` | The chat's checker | 12401 | Passed |
| `6437f4a6` | | 12402 | **Failed** `close` |

Each failure of `close` was a 1013 for a sign-in during a fault, which [the protocol](../docs/protocol.md) allows and that rule does not know.

## After the last fix
After `94b311c9` the main code changed only by the few lines of [R17](bugs/R17-a-sender-stays-held-back-for-stuck-receivers.md), which CI found later. A separate model review ran these checks on the code of that commit, with no rule excused or changed. None showed lost data or a wrong answer.

| Check | Seeds | Cores busy | Verdict |
| --- | --- | --- | --- |
| The outside checker, default | 11101 | 45% | **Failed**: a leave was refused, since two emptied disks had not been given up with `down` and the leaver had started on a snapshot. That is the cost of [L11](bugs/L11-a-drain-ends-the-doubt-about-a-disk.md); the checker never runs `down` |
| The same, with only planned events | 11102 | 52% | Passed |
| At the light load; also with only planned events | 11103; 11104 | 45%; 41% | Passed |
| The chat's checker | 11201, 11203 | 32%, 24% | Passed |
| | 11202 | 29% | **Failed** `close`, by 56 of the 1013s described above |
| `bin/verify faults --nodes 5`; with `--mild` | 11105, 11106; 11107 | 74% to 83% | Passed |
| The same with `--basic`, on six cores | 11108 | 87% | **Failed** before any fault, and again when it was traced: some node always had shards to hand over, as slow homes kept getting stand-ins ([O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md)). At half the load it passed. `8194a745` failed in the same way in one run of three |

**The simulator** made 16,510 runs on that code, with seeds from 91000000: 780 in each of 17 scenarios, and 650 in the other five. That is short of the 20,000 that were planned. Three failed, all with the late call of [N57](bugs/N57-a-call-that-was-turned-away-fails-late.md); two of them were traced.
Two more random seeds had failed among the fixes. `resources` 56037, on five nodes, misses the check of progress, as it does with the names of `823ce348`. In `node` 8382234048, on nine, a process reaches its stop timeout with a message unhandled, which the promise allows and the check does not excuse. The second is now [N58](bugs/N58-senders-are-let-in-just-before-the-stop-timeout.md), and fixed.
In the first the scenario was wrong. The cluster waited 21 s for its operator and 20 s more for a removal, so it was calm only 45 s after the healing. It then took a name to ask the ledger about it, and the scenario's resource
needed that name for a random time of up to 20 s, past the 60 s at which the check called it unused. Now a resource that is made in the first 50 s is needed no longer than 59 s. The rule and its deadline are unchanged.

The [workloads](past-benchmark-runs.md#all-the-fixes-together) have their own table.

## The planted bugs
All 86 of `bin/plant` were run at `41c8df57`, before the last fixes. The simulator caught each of its 68. On real nodes, 41 of 43 were caught by the verdict that their patch names.
The other two runs failed `Progress` before any fault, as the cluster never became whole on six busy cores. `agreed-without-stand-ins` was then caught on eight cores, at `94b311c9`.
`writes-wait-for-the-heal` was not run again, so its own verdict has not caught it. It asks for a fourth copy of each write, which probably leaves something to hand over at all times.

## A fault test that was wrong
`RaceDrillTest` failed once in a full run of CI, with "two holders". The second had no token, had never acted, and was on the paused node. Its racer reads the clock after `register` has returned, so a pause in between gives a time after the name was lost.
The resume's time was not logged, so that order is inferred. The drill now leaves out just that case: asked before the pause, timed after it, never acted, no token, and ended by `NAME_LOST`. A separate model review judged it as strict, since a stale holder that acts is still caught.

## A test that failed on shared cores
`BusyNodeTest` failed once, when a call took over its second, in a run of CI whose cores were shared with the simulator. It was not changed. As a control it ran alone on eight idle cores, and passed five runs of five. It has [failed on shared cores before](busy-handlers.md).

## All changed tests, read again
A separate model review read all 192 tests, checks and planted bugs that had been changed up to `823ce348`. No assertion was dropped, and no test was deleted without a successor. Sixteen files were weaker and three doubtful, and the journal had not plainly said so of these:
- `late-add` had got 60 seeds, and `hasty-move` planted a second bug. Both are as before again, as is `topic-frame-begins-epoch`, and all three are caught.
- `offers-pile-up` also turns off the pacing of N4's fix, which probably hides the first half of that patch.
- `bin/verify faults` now counts 1.4 cores for a node, since its load is heavier. So on some machines it halves a load that it ran whole before. `--mild`, which CI uses, is unchanged.
- That check takes a slow disk for a fault near by, for the whole cluster. Only the faults that were added with slow disks are affected.
- `SlowReplaysTest#norAQuickReader` allows 3 s where it had 2, as its link's random delays alone can take over 2 s ([T23](bugs/T23-stuck-readers-slow-the-replays-of-others.md)). It also counts the pages, and a second story allows 200 ms on a link without delays.

Model reviews read the tests that were changed after that, and judged each as strict.

## Leads that nobody has followed
- Just after a restart of all nodes, in a cut of two from three, `stop()` failed on the larger side for about a quarter of the ids, and said so. That was so before N56's fix too. It has since been traced, and needs no restart: a stop must be on most of its three homes, and 3 ids in 10 have two of those beyond such a cut ([a limit](../docs/names.md#limits)).
- One run of `partition` gave a client that was signing in a `NEW_EPOCH` that the audit could not explain. It fits a true gap in a recovery that was 0.2 s too slow for the audit; see [the runs](past-benchmark-runs.md).
- With no fault, on cores over 90% busy, two runs had 15 and 16 writes refused. There was no control.
- Two leads about `status` were followed later, and both were true. It counted too few shards as lagging ([D48](bugs/D48-status-misses-a-backlog-in-many-shards.md), fixed). And it warns that writes may be lost if all pulse files are unreadable after a crash, [as it must](bugs/D47-an-unreadable-pulse-passes-for-the-first-lineage.md).
- By reading: a subscription that races the release of an unused topic may get a needless `Gap` ([T39](bugs/T39-a-subscription-races-the-release-of-an-unused-topic.md), since fixed); a user with 1,000 long room names may be closed as `too_slow` at its sign-in; a join may end a crashed user's rest early.
  The chat's two have since been followed. A client with 1,000 of the longest names, which reads nothing for 2 s, is not closed, also if each room has a gap (`LongNamesTest`).
  A join can end a rest only if the user is given up between the two questions of `Chat.keepUser`, since the first fails during a rest. That was only read, and left: it costs one more round of restarts.
