# Attacking the new store, the leases and the backend's hooks

A model that wrote none of these changes read them, and ran them on real nodes under faults. It found one loss, [W1640](bugs/W1640-a-push-trusts-an-incomplete-list.md), which it also fixed, so that fix has had no such attack by another. One run met the open [S414](bugs/S414-lists-of-members-stay-incomplete.md).

## What was judged

Beside `bin/verify faults` and the two outside checkers, three cases in `verify/cases/storms` record what clients send and get back.

| Case | The promise | The faults |
| --- | --- | --- |
| `store` | Each accepted post, and each that a reader saw, stands once with its position and time. That holds also once the logs of one node in three, or two in five, are deleted | Posts of 12 kB on heaps of 400 MB keep sealing and reuse going. Kills of one, two or all, kills during a start, a full disk, harmed journals, upgrades and a restore |
| `removals` | After a removal's 204 or a leave's `done`, no later post reaches the user in any frame, and none of its posts is accepted | Sign-ins race with the removals, and a fifth of the requests are given up after 150 ms. Pauses, cuts, kills, and nodes that are removed after 10 s |
| `backend` | A list has the exact unread count, last post and mark. The export has every post in order, each offline member is told of, and no refused post appears | Slow checks, a webhook that fails, cuts, kills and pauses |

## The runs

This is every run. `18c8d3ab` has the same product code as `b22121bd`.

| Check | Seed | Commit | Result |
| --- | --- | --- | --- |
| Outside checker | 7101 | `40c9ca7d` | It did not compile: `Event.Published` has a fifth component, as the changelog says. All later runs add `var _` to that one pattern |
| | 7101 | `40c9ca7d` | Passed: 6 nodes, 13 faults |
| | 7102 | `b22121bd` | Passed: 5 nodes, 7 faults |
| | 7103 | `18c8d3ab` | Passed: 6 nodes, 9 faults |
| Outside chat checker, unchanged | 7201, 7202 | `40c9ca7d` | Passed |
| | 7203 | `8a66823c` | Passed |
| | 7204 | `b22121bd` | **Failed** `recovery` and `members`. All five were killed, and two came back on an empty and an old disk, which is S414. All 32 lists had the right users, but never became `complete`. A control on `9946d3e8` was ended early, once that was known |
| | 7207 | `b22121bd` | Passed |
| | 7205 | `18c8d3ab` | Passed |
| | 7206 | `18c8d3ab` | Passed |
| `bin/verify faults` | 7301 | `8a66823c` | Passed: 5 nodes |
| | 7302 | `b22121bd` | Passed: 7 nodes |
| `store` | 1 | `40c9ca7d` | Passed: 14,001 posts; kills, zeroed pages, a doubled segment, a full disk |
| | 2 | `8a66823c` | Passed: 21,986 posts from `b09d7e51` on, with three first starts killed; an older `logs`, older segments with and without their mark, a cut file, zeros |
| | 3 | `8a66823c` | Passed: 5 nodes, 7,086 posts from `9946d3e8` on, with three first starts killed; zeros, a full disk |
| | 4 | `a09138d6` | It could not run, since the case gave `accept-loss` a wrong option. Then passed: 3,166 posts and a restore from copies of paused nodes |
| | 5 | `b22121bd` | Passed: 18,087 posts; kills, the newest segment deleted, a cut file, an older `logs` |
| `removals` | 1 | `40c9ca7d` | Passed: 3,140 removals and leaves, 14 faults |
| | 2 | `18c8d3ab` | Passed: 1,792 removals and leaves, 7 faults |
| `backend` | 1, 2 | `40c9ca7d` | **Failed**, W1640: one member was never told of, in 5,565 posts and in 714 |
| | 3 | `a09138d6` | Passed: 4,187 posts, five cuts of three against four |
| | 4 | `a09138d6` | Passed: 10,881 posts. A node is paused, killed or cut off for about 50 s, and another dies once its seats are due to be [replaced](replacing-a-dead-seat.md). The case does not show that the replacement had begun |
| | 5 | `18c8d3ab` | Passed: a trial of the files on 3 nodes, with one pause |
| The 21 outside cases of rights, answering 428 | | `8a66823c` | Passed |
| The outside case of a post that the exporter refuses | | `8a66823c` | It could not run without a release's `lib`. Then only that room waited, and nothing was lost |

**Not run:** power cuts, since a kill keeps the page cache; retention under faults; a starved node's hand-over; a crowd at a relay; saves that overlap, other than the clerks'; and ten seeds of the chat checker. The new cases were never shown a planted bug, so only `backend` is known to fail when it should.

## The changed checks, read a second time

| Check | Finding |
| --- | --- |
| `MemberListsTest#aCrowdJoinsWithoutAStartForEachUser` | Looser: it counted only the results of a hash. It counts processes again |
| `JoinDuringABanTest` | Looser: no ban met a join after the client's own leave. That case is back |
| `ClerkTest#theListsOfManyRoomsAreWrittenAFewAtATime` | Narrower, and left so: it fills the window with one user's rooms, not with many users' |
| `OverloadStoriesTest` | Its nodes now have 512 MiB for changes. The case without that room has a disk twice as fast. Left so |
| `FastPathTest`, `CacheTest` | Deleted with their code. `SealingTest`, `HeadTableTest` and `StoreCrashTest` hold their claims |
| `docs/promises.md` | W663 is now called a limit and not a bug. The promise is the same |
| The others | As strict, or stricter |

Seven planted patches no longer applied, and were refitted. The simulator catches six of them, and real nodes `two-copies`.
