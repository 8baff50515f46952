# The fifth bug hunt

A fifth bug hunt took the core, the chat and the operator's tools at `1c540c1c`, by [the same rules](trying-to-break-the-system.md). Meanwhile the cures that were left to try were tried. Each bug has [a page](bugs/README.md).

| Who | Finds | The worst |
| --- | --- | --- |
| The core | N70 to N77 | With no fault, a drain lost a process's last message and reported success (N72) |
| The chat | W45 | A client that had stopped reading held up its user's other clients for 30 s |
| The operator's tools | D49, by reading. That model review had only 20 minutes, and 2 cores for each run | `down` gave up an earlier start without saying so |
| The leads | N65, N66, W44 | A burst of messages that had waited ended a slow stream (N65) |
| Model reviews of the fixes | N80 to N83, N87 to N90, S49, S50 | S25's cure removed an acknowledged add (S49) |

**Seven of the core's eight finds needed no fault, and the outside checker caught none of them.** So expect more, above all where names, moves and the order of sends meet.
That model review also showed five known bugs on real nodes, once each with a control: N44, N11, S25, N2 and D5.

## What the fixes broke
A separate model review attacked each fix on real nodes, but for N62, N66, N83, N89, N90, D49, W44 and S50, which were only read. The stories of W5, W31 and S22 were not shown on real nodes, only that their fixes broke nothing there.

| Fix | What it broke | Then |
| --- | --- | --- |
| S25 | An acknowledged add was removed, if a constructor read a setting (S49) or a jar was replaced early (S50) | Both mended, which leaves S25 open for such code |
| N71 | Thousands of monitors held up their maker's sends for 37 s (N80) | Mended, which leaves a part of N71 open |
| N65 | Beside a bulk sender, calls to uncached names timed out (N89) | Mended |
| N74 | A `receive` missed its message (N87). A monitor fires during a long `onIdle` (N88) | The first is mended. The second was mended later |
| N87 | Callers kept a process from moving (N90) | Mended |

## The runs
Separate model reviews ran these. Other work ran on the machine's other cores.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `1c540c1c` | The outside checker: light; planned; default | 16101, 16103, 16105, 16106; 16102, 16107; 16104 | Passed |
| | The chat's checker | 15202 | **Failed** `close` again |
| | A copy with that rule mended, and other loads and faults | 16201, 16203, 16204, 16205, 16208, 16209 | Passed |
| | | 16206; 16207 | **Failed** `from-join`; `close` |
| | The reviews' own checkers | 16151, 16152, 16161, 16163, 16202 | Passed |
| | | 16162 | No verdict: its load overflowed its own mailboxes |
| | | 16164 | **Failed**: 630 of 187,721 messages were lost, which led to N72 |
| `fa150cbb` | The outside checker: light and planned; light | 17101; 17102 | Passed |
| | The chat's checker | 17201 | Passed |
| `8a87a4b4` | The outside checker: light; default; each of them planned | 17111; 17112; 17113, 17114 | Passed |
| | The chat's checker | 17211, 17212, 17213 | Passed |
| | `bin/verify faults --nodes 5`, on eight cores | 17311 | **Failed** `Write deadline`: 2 of 45,469 writes took 5.03 and 5.12 s |
| | The same, on seven cores | 17312, 17313 | **Failed** `Progress`: shards were still being handed over 120 s after the start, so no fault was tried |
| | Only `NAMESAKE`, with a quarter of the load | 17314 | Passed |

**Only the fix of N90 came after those.** None of them on the last two commits showed lost data or a wrong answer. In the three that failed, nodes were starved of cores for 98% of their time or more, which is [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md).
As controls, 17312 failed in the same way at `1c540c1c` on seven cores, and passed at `8a87a4b4` on ten. The late writes of 17311 had no control with the older code.

The chat's checker allows a close only by a node that is down. [The protocol](../docs/protocol.md) promises 1013 after 6 to 8 s to a sign-in on a node that is cut off from half of the cluster. All 12 closes of 15202 and all four of 16207 were such, after 6.00 to 6.04 s.
In 16206 a client was cut off while another device left and joined again. It got each post once and in order, with `left` among them, and the rule wanted it to begin again at the join.

**The simulator made only 1,295 fresh runs, and not the 20,000 that were planned.** They were at `df5e6c93`, with seeds from 97000000, in seven scenarios without names. At `8a87a4b4` it ran the first 120 seeds of nine scenarios with names. None failed.

**Of the 86 planted bugs, 81 were run, before the last fixes.** The simulator caught all 64 that it had to, at `1c540c1c` or `df5e6c93`. Real nodes at `1c540c1c` caught 37 of 38, on six cores. They **missed** `late-add`, in a run whose nodes were starved for 83% of their time.
The five that need six nodes or more were not run.

The [workloads](past-benchmark-runs.md#the-fifth-bug-hunts-fixes) have their own table.

### After the last fix
At `54d807c8` the outside checker passed 17121 (light and planned) and 17122 (default), and the chat's checker 17221. Real nodes caught the planted `counted-namesake`, and missed `agreed-without-stand-ins` on saturated cores.
The tests ran there in parts, without `SimulateTest`, and **two failed**. Neither was changed. Their causes were fixed later, as [O7](bugs/O7-a-short-stall-makes-a-write-late.md) and [N91](bugs/N91-a-joiner-gets-less-than-its-share.md).
- `FaultRunTest`, on eight cores: one of 44,522 writes had its outcome after 5.014 s. As a control it passed on 14.
- `RestartDrillTest`, on ten cores: a node that joined took only 96 of 400 rooms, where 97 are demanded. It passed in one more run, on four.

## Tests that were changed
A separate model review read each, and found it as strict as before.
- `LastSendsOfAClosingNodeTest` had a race in its set-up, which could overflow the consumer before the close.
- The stand-ins for a user in `AudienceTest` and `CongestedForwardingTest` pass on the answers to marks.
- `UnconfirmedLeaveTest` and `WithheldRoomTest` can use a client that brings `left`.

`ReachingTest` relied on the bug N75 to fill a cache. Its first replacement passed even without that cache, so the review that found that wrote the present one.
`BusyNodeTest` failed once at `fa150cbb`, with all three nodes on the same 4 cores, as [it did before](bugs/R11-a-busy-crowd-holds-up-idle-processes.md) on those. It was not changed.

## Leads that nobody has followed
- The random run that led to N72 still lost 93 of 215,779 messages after the fixes of N72, N81 and N83. All were sent in the last 5 s of receivers that ended as `UNFINISHED`, so this is probably the stop timeout. It has since led to [N94](bugs/N94-a-long-backlog-is-cut-off.md) and the four bugs after it.
- Mail for a kept process that crashes and then spends 12 s in its stop hook was lost, with and without the fixes.
- The benchmark's client takes a withheld room for one that it has left, and brings no `left`. Its audit can so report a `left` that was never sent.
- On the side of two in a cut of five, watchers were told until the heal that 4 of 16 users who had gone were online.
- `watch`, `unwatch` and `sign_in` get no answer with their `id`.
- Calls to kept processes failed with `SHUTDOWN` during planned stops. The callers ran on the stopping nodes too, and it was not traced.
- `stop()` just after `moveTo` often returned false, and `unregister` overtook its caller's earlier send. No promise is known to forbid either.
- By reading: many rooms that block in hooks could use up the minute of a SIGTERM; an increment on an open share skips the check of its key's type.
