# The fourth bug hunt

A fourth bug hunt took the core, the chat and the operator's tools at `584bc4bc`, by [the same rules](trying-to-break-the-system.md). Meanwhile the open bugs and [the last group's leads](an-earlier-last-check.md#leads-that-nobody-has-followed) were taken up again. Each bug has [a page](bugs/README.md).

| Who | Finds | The worst |
| --- | --- | --- |
| The core | N59, N60; and by reading N63, N64 | With no fault, a first publish to a group overtook an earlier message by name (N59) |
| The chat | W42, W43 | Two joins that were both `done` were undone by an older leave (W42) |
| The operator's tools | N61, N62, O6 | After a failed leave, a member hosted nothing (N62) |
| The leads | D48, N58, T39 | `status` missed a backlog that lay in many shards (D48) |
| Model reviews of the fixes | S48, C13 | In a cut, a `set` after a `clear` brought a cleared field back (S48) |

**This group too found bugs, some of them in plain use.** So expect more.

## What the fixes broke
A separate model review attacked each fix on real nodes. T39 and T32 were mostly only read, and so were the first mends of N54, N52 and L14.

| Fix | What it broke | Then |
| --- | --- | --- |
| N54 | A drain never ended beside a consumer that asks for more | Mended, which leaves a part of N54 open |
| N52 | A successor's messages were dropped; rows were handed on that the closing node could still have delivered | Both mended |
| N57 | A drain dropped messages behind one that was slow to decode | Mended |
| L14 | The posts of a slow reader waited without a bound | Mended |
| S22 | Some `set`s are refused after the loss of a zone; a cleared field came back more often | The first is its cost. The second is mended with S48 |
| W5, W31 | `two-deaths` and `partition` failed, and rooms were withheld in a plain cut | **Undone** |

## The runs
A separate model review ran these, with no rule excused. Other work ran on the machine's other cores. None showed lost data or a wrong answer.
**Three changes came after them: the fixes of C13 and S48, and the undoing of W5's.**

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `584bc4bc` | The outside checker: light; default; planned | 13101, 13102, 13106; 13103; 13104 | Passed |
| | A copy with failing writes, no file descriptors and jumping clocks | 13105, 13107 | Passed |
| | The chat's checker | 13201 | Passed |
| `dc4ab049`; `ca39ee81` | The chat's checker | 13211; 41 | Passed |
| `b24d6836` | The outside checker: planned; light; default | 14101; 14102; 14104 | Passed |
| | The chat's checker | 14201 | Passed |
| | `bin/verify faults --nodes 5`, on seven cores that were 85% busy | 14103 | **Failed** `Progress`: a node still had shards to hand over after 120 s |
| `29005049` | The outside checker: planned; light; default; light and planned | 14111; 14112; 14113; 14114 | Passed |
| | The chat's checker | 14211, 14212, 14213 | Passed |
| | `bin/verify faults --nodes 5`, on eight cores | 14115, 14116, 14117 | Passed |

The one failure looks like [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md), but its record cannot tell shards that are stuck from new ones. Its seed passed at `29005049` with half the load and for 30 s, which is a weak control.

After those three changes, at `1c540c1c`, the outside checker passed 15101 (default), 15103 (light and planned), 15104 (planned) and 15105 (light), and `bin/verify faults --nodes 5` passed 15102 and 15106.
The chat's checker passed 15201 and 15203, and **failed** `close` with 15202. [The fifth bug hunt](the-fifth-bug-hunt.md) traced that to a rule that is out of date.

**The simulator** made 6,188 fresh runs at `29005049`, with seeds from 95000000, and none failed. That is far short of the 20,000 that were planned.

**Only 17 of the 86 planted bugs were run**, at `b24d6836`. The simulator caught all 10 that it had to, and real nodes 16 of 17. The run of `fence-takes-anothers-add` failed `Progress` before any fault, with six nodes on six cores.
`writes-wait-for-the-heal` used to break a whole cluster too, so that its own verdict never got to it. It now refuses only on a side of three. A model review judged that fair, and saw both `F3 long cut` and the simulator catch it.

The [workloads](past-benchmark-runs.md#the-fourth-bug-hunts-fixes) have their own table.

## Tests that were changed
A separate model review judged each.
- The simulator's `resources` could need a name past its own deadline for the release, as in seed 56037. The scenario no longer does, and its rule is unchanged.
- S22's `anOwnerThatAnEarlierRunHasClearedStaysAway` now accepts a refusal, so it is weaker on availability.
- D45's test now follows the new way of restoring, and covers only that.
- The client of L14's two tests now blocks for 1.25 s. They also pass with the old wait.
- The stops in `CourierTest` and `StopBesideAFullNodeTest` begin the hand-over themselves, so no test showed that a closing node does. `LastSendsOfAClosingNodeTest` now does.

## Leads
[The fifth bug hunt](the-fifth-bug-hunt.md) followed the first, which became N65, and that about a leave, which is part of N62.
- With a slow JIT compiler and TLS, the burst of last sends in a drain ended the stream to the consumer's node in two runs, and 54 and 65 rows were lost. None was with the default options. This has since become [N65](bugs/N65-a-burst-of-waiting-messages-ends-a-slow-stream.md).
- In two runs of quick cuts, 14 of 400 registers had a concurrent value without a newer version's field since S48's fix, and 7 before it. No register lost the field.
- By reading: crossed foundings may still split more than five nodes; paced posts to a stalled room may hold up those to others; the lists that W43's fix holds back count towards no budget; a join may end a crashed user's rest early.
- With no fault, on cores 76% busy, two runs had about 20 writes refused. One with its data in memory had none.
