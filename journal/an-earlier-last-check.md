# An earlier last check from outside

Since `9cbbb447`, admission, the transport, repair, hints, fencing tokens, the ledger, peeks and the repair of groups have changed. A separate model review, which had written none of that, checked [the promises](../docs/promises.md) again.
**It is incomplete, and not every run passed.** No run here lost an acknowledged write or an accepted post. The machine was shared, and most runs were short of cores.

## Finds

| Find | State |
| --- | --- |
| [S490](bugs/S490-an-excerpt-counts-an-element-twice.md): a list's `total` was too high | Mended. 506 later lists were right |
| A new notice, `rejoined`, left an unsignalled hole for clients that ignore unknown types | Mended: it is now a field of `left`. Such a `left` may tell of an old leave, which the chat's original judge forbids |
| [D491](bugs/D491-a-third-home-stays-behind.md): a third home stays behind | Open, untraced, and without a marked test |
| `membership`, seed 63000291: the cluster waits for an operator | Not traced. Four of five voters had been replaced within 3 s, which is beyond the promise, so probably the scenario is wrong |
| `reminders`, seed 62000046: "forgotten by its seats" | The scenario was wrong: that reminder was set after the seats were seen empty, and came 12 ms late. Only such ones are now exempt. A second model review checked that |

## Real nodes

Each run began with five nodes. The outside checkers are not in this repository. The chat's has three judges: the *original*, an earlier [*copy*](checking-forwarders-and-detours.md#the-runs), and a *new* one, described below.

| Check | Commit | Seed | Cores | Verdict |
| --- | --- | --- | --- | --- |
| The library's checker, original | `58e884d6` | 61102 | 8 | Passed: 7 faults, 1,046,241 cases |
| | `3c65ac10` | 63109 | 3 | **Failed** P2 twice, for a link made 8 s into a cut of one pair. By reading, that is a detour, which the copy allows. The copy was not run on it |
| | `3c65ac10` | 63107 | 4 | Stopped before its verdict |
| The same with the new judge, and sockets forced to change threads every 67 ms | `3c65ac10` | 63108, 63118 | 4, 6 | Both passed: 14 faults, 884,864 cases |
| The chat's checker | `58e884d6` | 61106 | 3 | **Failed** `members` 11 times: S490. The original also failed `order` 44 times, where the new judge saw `rejoined` |
| | `3c65ac10` | 63110 | 3 | **Failed** by the original and the copy: `left` 13 times and `after-left` 4, for the `left` of an old leave. Passed by the new judge: 159,571 deliveries |
| | `3c65ac10` | 63114 | 3 | **Failed** in the same way, 11 times and once, before the new judge knew that field. Then passed: 78,239 deliveries |
| Saves, reminders, durable topics and export | `58e884d6` | 61104 | 3 | Passed, once a crash of its judge was mended: cuts, a pause, a full disk, a drain and a kill |
| | `3c65ac10` | 63111 | 3 | Passed: four lost disks, a kill of all, a long pause and a cut |
| `bin/verify faults --nodes 5` | `3c65ac10` | 63101, 63102, 63103 | 8 | All passed, starved for 82%, 87% and 61% of the time |
| | `3c65ac10` | 63104, 63105 | 4 | **Both failed** *Progress*: not whole within 120 s of the start, so no fault began. Starved for 95% and 97%. Untraced; probably what is left of [S413](bugs/S413-hints-never-end-under-load.md) |
| `--mild --only TWO_DISKS`, as a control | `3c65ac10` | 2 | 4 | Passed |

**Reminders and export** got an application and a judge of their own, under the library checker's faults. Each save names its parent, so the judge can rebuild every entity's line of descent. Handlers and exporters throw, entities move and stop, and some are never used again.
In the two runs 6,617 reminders fired, none early and none after its handler's save, and none was missing. The latest took 0.96 s in calm and 39 s near faults. All 17,719 messages were exported, in order. The judge noticed all 13 lies that it was told.

## Old folders, on `3c65ac10`

| Written by | Verdict |
| --- | --- |
| Formats 2, 3, 4, 5 and 6, on three nodes each | None of 26 answers changed |
| `9cbbb447`'s chat, killed amid changes | Passed: 3,218 posts and 2,506 memberships |
| `6de6b2c3`'s chat | **Not checked.** The old build did not start in one try, and the second was stopped |

## The simulator

| Commit | Runs | Failed | By scenario |
| --- | --- | --- | --- |
| `58e884d6`, from seeds 61000000 and 62000000 | 3,660 | 1 | `tokens` 1,300, `logs` 660, `records` 460, `notes` 230, `saved` and `reminders` 130, `durable-topics` 80, and 20 to 60 of each other |
| `3c65ac10`, from 63000000 and 64000000 | 14,424 | 2 | `tokens` 4,300, `records` 2,200, `membership` 2,000, `streams` 1,600, `notes` and `processes` 600, `saved` and `reminders` 500, `restore` 400, `blank-seeds` 300, `durable-topics` and `names` 200, and 31 to 100 of each other but `logs` |

The aim was 20,000 on the last commit, with 10,000 of the log's. Those got 4,000: a sweep of 6,000 `logs` was stopped before it printed a result.

## Planted bugs

- **In the simulator,** 119 of 120 were caught at `58e884d6`. At `3c65ac10`, 110 of the 111 that were run.
- **`log-smaller-group-counted` is no longer caught,** in 1,000 seeds on either commit, or in 1,000 with five nodes. So `bin/plant` fails. `RosterTest` now demands that quorum for every size of a group, but was not run against the patch.
- **On real nodes** only 8 of 44 were run, on 3 cores. Ten of the others have no check in the simulator. Caught: `bystander-waits-for-last-words`, `offers-pile-up`, `dies-with-its-peer`, `forgotten-watches` and `lingering-presence`.
- **Missed there:** `unbounded-mailbox`, twice, and `losses-count-in-full`, whose verdicts were "not tested" on nodes starved for 80% to 96% of the time; and `answers-before-catching-up`.
- In that last run nothing was saved or posted for 26 s after two nodes lost their disks. The control above did not show that, and it was not traced.

## The judges

- **The library's copy** was laxer than the manual: a full or new disk started its clock for a detour, though neither ends a stream. The new judge counts only a node's absence. The copy noticed lies to 100 of 102 rules. For two rules of P4 it noticed none, or none could be told.
- **The chat's copy** let a rest excuse closes for ever, and let several nodes rest. The new judge allows one node, and 30 s after the last fault. It judges a `left` with `rejoined` by the posts that it skips, and not by the age of the leave. **That is looser, and has had no review.**
- All three judges of the chat missed the lie "a stranger's post is accepted". Record 63110 had no place for nine other lies, or for one about `rejoined`. On record 61106 the new judge noticed 42 of 46, and also missed a repeat after `left`, a silent room and a high total. No miss was traced.

The changes named at the top were also read, as they first landed. That found only `rejoined`, and missed a data race in `AgreedRead` that [thirty machines](thirty-machines.md) showed. Overload, F1 to F3, restores and security had no run of their own here.
