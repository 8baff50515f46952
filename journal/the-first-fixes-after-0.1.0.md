# The first fixes after 0.1.0

Models tested `ae0fa7da` on real nodes, mended its worst bugs, and then tried to break those fixes. The bugs have the ids from 2400 on. This page has what the fixes broke, the checks that changed, and the runs.

## What the fixes broke

Three tests of the merged fixes made eleven finds, of which eight were regressions. That is the main lesson: nearly every large fix had one, and reading the change found it within minutes.

| Find | State |
| --- | --- |
| A script that had heard of a drop by a monitor killed its parent (N2558) | Mended |
| One node that starts on demand erased the others' stored starts (N2561) | That fix was replaced |
| An order with a wrong token lost its explanation (D2567) | Mended |
| An earlier edit overtook a later one behind a slow check | Mended |
| Subscribers that compute lapsed their whole node (W2480) | Mended |
| A last signal before a close was dropped (W2461) | Mended |
| A loss after a restore went unrecorded (D2619) | Mended |
| An edit shows posts again that were beyond their room's size (D2618) | **Open.** The size that it replaced deleted good posts, which was worse |
| Two fixes were incomplete (D2563, D2566), and one family still lacked its third rule | Mended |

Nobody has yet tried to break the second forms of these, the widening of narrow commits (D2663, D2664), the floor that an erasure commits, or T2575. The bounds on records, the exit on a full heap and the replay of spares were only read again.

## The checks that changed

A model that had not written them read the changes of existing tests. Most old forms had demanded a bug, and the new ones are as strict. These need a word:

- `RecordsStoriesTest#aCopyThatWasDeletedEarlyIsFetchedAgain` went with the comparison that it tested, which lowered floors. That is weaker: a copy that an earlier build deleted early stays missing.
- `EncodingsTest` does not see that an edit now has a replacement for offset 0 ([T2439](bugs/T2439-an-edit-outlives-its-post.md)).
- The chat's checker counted `unread` from a mark before the join, and was mended (W2527).
- The cases `erased-user-stays-connected` and `k3-silent-hole` misjudged their fixes. `conversations/erased-in-a-cut` and `silent_hole` replace them.
- Most real-node tests of open bugs are marked as races, so the build will not notice when they are mended.
- `ProtocolTest`'s flood took another user's later post as proof that the flood had arrived, and failed once. No promise orders those, and a room's first posts now wait for their user's record. It now waits for the flood first, and has the same bounds.
- Ten planted bugs were refitted to the code, and not run again.

## The runs

The checkers, the fault run and the upgrade ran on `54a149f2`, on cores of their own beside other work. The gate ran on an idle machine, and has all later changes of the product.

| Run | Result |
| --- | --- |
| `bin/gate --audit-only four death partition` | All audits pass. `four` has a p99 of 15.2 ms. Sessions are back after 4.6 s in `death` (target 4.5), and 5.3 s after the heal in `partition` (5) |
| `bin/verify upgrade ae0fa7da` | Passes: all 18,241 accepted posts are stored and delivered |
| `bin/verify faults --seed 640917` | Passes |
| The library's outside checker, seed 771203 | Passes, with no rule excused |
| The chat's checker, seed 918231 | Fails `held` (W691), `sign-in` (D1300, as at `ae0fa7da` with that seed) and `rejoined` |
| The same, seed 550128 | Fails `held` and `rejoined` |

The whole suite then ran on an idle machine, at `502e04f6`: 4,912 tests passed, and two failed. One was that flood. In 14 more runs of it the spam was passed once, and all of it came. The other is the new scenario `expiry`, which is open as [S2576](bugs/S2576-an-erased-early-post-comes-back.md).

`rejoined` failed once in each run of the chat's checker. Both times a lost `gap` for the ended stay came just before the `left`, so the client was told. That gap has the client's own position, and the rule credits only one that moves it. `ae0fa7da` failed it three times in the same way. The rule was wrong ([W2880](bugs/W2880-the-checker-overlooks-an-open-gap.md)).

A whole run of the suite at a load of 120 to 210 failed five classes on time or lost names: `FaultRunTest`, `CrowdOfOffersTest`, `RollingRestartTest`, `BenchTest` and `BusyNodeTest`. All passed on cores of their own, and that is O4. On such cores `MovingTest` also failed once, and a chat's checker saw closes 31.8 s after `interrupted` at `ae0fa7da`. Neither is traced. Nor is one silence of 6.8 s on a starved node, from before such nodes lapsed sooner.

## What they cost

`death`, on a machine of its own, in turn with `ae0fa7da`. The candidate is `a99a5462`, which lacks the widening and T2575. All audits passed, and the runs waited for their host for 0.4 to 6.5 s. `busy` was not timed.

| | `ae0fa7da` | After |
| --- | --- | --- |
| Sessions back, s | 4.5, 4.3, 4.5 | 4.6, 4.7, 4.4 |
| The worst second's p99, ms | 160, 157, 101 | 158, 132, 140 |
| Calm p99, ms | 12.8, 11.2, 10.4 | 10.9, 10.8, 11.3 |
| Cores a node | 1.5, 1.3, 1.3 | 1.4, 1.5, 1.5 |
| Heap a process, bytes | 2,016, 2,003, 2,009 | 2,047, 2,051, 2,046 |
