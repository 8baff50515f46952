# The sixth bug hunt

A sixth bug hunt took `9fd07ff5`, by [the same rules](trying-to-break-the-system.md). Each bug has [a page](bugs/README.md).

| Who | Finds |
| --- | --- |
| The tests themselves | R18, N91, O7 |
| The core | N94 to N98: a drain cut off work with no fault |
| The chat | T40, W46, W47 |
| The operator's tools | D50, D51 |
| Reading | N92, N93 |
| Model reviews of the fixes | N100, N101, N107, N113, D52, D53 |

N88, N93, N97 and D53 are wholly or partly open. A separate model review attacked each fix, often only in the simulator, but for D52 and the undoing of N93's. D51 was only read.

## The runs
Separate model reviews ran these, on eight cores, while other work ran on the rest. They used a copy of the outside checker, since the original no longer compiles.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `9fd07ff5` | The outside checker | 18101 to 18105, 19101, 19102, 19104 | Passed |
| | | 18106, three times | **Failed** P1 18 times; **failed** STA-1 once; passed |
| | | 19103, twice | **Failed**: a leave stayed refused (D51) |
| | The chat's checker | 18202 to 18206 | Passed |
| | | 18201; 19201 | **Failed** `close`, on the documented 1013; **failed** `key` (T40) |
| With D51's fix | The outside checker | 19103, three times | **Failed** nine deadlines on cores that it shared with builds; passed twice on its own |
| `94fc7c46` | The outside checker: default; light; planned; restores and leaves | 19111; 19112; 19113; 19115 | Passed |
| | The chat's checker | 19211, 19212 | Passed |

**Two changes came after those: D52's fix, and the undoing of N93's.**

The first records of 18106 are lost, so its 18 violations cannot be attributed for certain. The checker took a message as proof that a link stood, which was shown to be wrong, and the copy's rule was mended. Its STA-1 was probably a write by a process that had just been killed.
The copy also runs `down` for the ids that a refused leave names, which makes it less strict than the original. That happened once at `94fc7c46`, and all 12 ids were checked one by one.

The workloads and the planted bugs were not run again. The simulator made about 1,000 fresh runs, on several commits.

## Two failures of the full tests
At `94fc7c46`, on 22 cores, all tests passed but two. Neither test was changed. Both failures were of the 15 s within which a message by name has its fate.
- `FaultRunTest`: the loss of 13 letters was signalled after up to 15.6 s. The times pointed to the fix of [N93](bugs/N93-a-message-expires-while-a-recall-waits.md), so that was undone.
- `SimulateTest`, with seed 26 of `node`: a call waited 9 s for a holder, which turned it away and so gave it its time anew. The holder was cut off 3 s later, and the call had no fate after 15 s.
  That seed passes without N93's fix, but it then runs differently, and the trace showed no reprieve for that name. **So this may be a bug that is still there.** It has no test of its own, and replays at `94fc7c46`.

On the last code the tests ran only in parts. All of `verify` passed, and so did the simulator's 160 seeds of each scenario. `node` and `tidewire` were not run again.

## Tests that were changed
- `MovingTest` expected the very loss of N96. Its second job is now longer, and its assertions are the same. A separate model review checked that.
- `GoodbyeToAMovingRoomTest#alsoIfASendToTheRoomsPidFollowsIt` proved nothing, and is stricter. The room of `AliasesTest` has a longer stop timeout. A separate model review checked both.
- With N93's fix undone, four new cases became expected failures, and N101's new test got longer stop hooks. Nobody else has checked that.

## Leads that nobody has followed
- `RollingRestartTest` failed once on four cores, with one failed post and none lost.
- The first of two nodes that join at once can get more than its share.
