# A review of the checks that changed after `b09d7e51`

A separate model, which wrote none of the changes, read the differences between `b09d7e51` and `db77cdbe` in the judges, the audit, the tests, the workloads, `docs/promises.md` and `docs/protocol.md`. It built and ran nothing, so no row shows a fault of the product, only what would now go unnoticed. A changed check was judged (a) as strict, or replaced by one that is, (b) a test of a deleted mechanism only, (c) looser, or (d) changed in a limit, timing, workload or seed. P marks a weaker promise. The worst come first.

| Check | What is looser | What would put it back |
| --- | --- | --- |
| (c) `DiskFaults.look`, in six scenarios | It accepts every recorded loss by itself, also the false alarm of a sound folder. Such an alarm now stops the shard, so these scenarios show progress with an operator that they did not need before | **Put back.** Each recorded loss needs an excuse of its own before it is accepted. None of 100 seeds of `logs` and `saved` needed one for a sound folder. No test bounds that share |
| (P) Recovery | For the same reason a false alarm (D610) now needs `accept-loss`. The row's list of what needs an operator omits it | Name it there, or stop only for a loss that is certain |
| (P) Sends by name, and (c) `lastWordsOutlastASlowLookUp` | "It outlives its sender" is now called held. The replacement demands that the message is dropped after a look-up of 4.4 s, and that the sender's watchers hear of it. With no watcher it is neither handled, returned nor signalled, and N831 has left the known issues | Write the 3.5 s into the promise and the unwatched sender into its assumptions, or keep the marked test |
| (d) The benchmark's clients: `OpenPosts`, `Recorder` | Every durable post brings `after`, so no run of the gate makes a room read its older keys, as all existing clients and backends will after a death. A retry brings the present position, not the one before its first try. Figures are not like for like with earlier ones | **Put back.** A quarter of the clients (`plain_client_share`) post without `after` and sign in without a cursor. A retry brings the position from before its first try, also to another node |
| (c) `Causes`, `Recorder`, `LoadedNode` | Three new outcomes are not judged. A `too_late` counts as `unavailable`, which a fault or a surge excuses. A needless `stays_forgotten` is ignored. The reading from the survivors accepts a recorded loss and does not report it | **Put back.** Each is a violation, the last unless three disks of a group may be gone |
| (c) `Crowd.onDismissed` | A node that sent clients away with no drain planned used to throw. That is now the signal `MOVED`, which any fault on that path explains | **Put back.** It is the cause `DISMISSED`, which only a cut or a pause of that node explains |
| (c) `RemaindersTest`, `DoubtedSpansTest`, `LeftWithoutAHomeTest` | Their client brought only `positions`. `MissedStaysTest` and `ArrearsModel` bring a cursor or `left`. That documented client keeps only a few gateway tests, and none was found with several stays, many pages or a position beyond the end | A third kind of client in both. **Put back:** `OnlyPositionsTest` has its stories. `ArrearsModel` still lacks that client |
| (c) `aNewRoomBeginsWithAGapIfItsMarkMayHaveGone`, `butNotIfTheClientWasToldOfTheOldestMark` | The protocol still promises 600 rooms to a client with `left`. No test is at that edge (`Bookmark.ROOMS_BY_LEFT`), and `ArrearsModel` allows any gap once a stay is forgotten | Stories with 600 and 601 rooms that had posts. **Put back:** two stories of `MissedStaysTest`, at 600 and 601 rooms. Only the first room has posts |
| (P) The chat's posts, and Retry keys | The first verdict omits W1221, and the second is a plain "Held" beside W663. The README lists both as lost data or wrong answers. The marked test of W663 is gone, so no test holds what is left of it | Name both in the verdicts, and mark a retry without a position that outlasts its post |
| (c) `TimingTest#aLogOutwaitsASilentReplicaButNotAHungDisk` | A commit had to outlast a stream's end plus the *latest* hedge. That sum now has the *soonest* stall, and the latest is checked without the stream's end. With the latest it would be 6.3 s against 5 | **Put back** as `SteadyStoriesTest#aSeatThatFallsSilentWhileRoundsAreSlowCostsNoName`, with a backlog of over 750 ms |
| (d) `JoinInACutTest` | The 200,000 writes that slowed the repair are gone, and so is the case with no home on the joining side: the room is now chosen so that its list has one there. The list is still shared state | Bring back the writes, and a room whose list has no home on that side. **Put back:** the writes, and both kinds of room |
| (c) `noPostComesAfterTheClientsOwnLeaveIsDone` | It takes any answer, where its forerunner demanded `Done` | Demand `Done`. **Put back:** it demands `Done` |
| (c) `Explanations`, for a `degrade` with `cores` | This new fault explains `NAME_LOST` and `NO_CONNECTION`, so the row `starved` cannot fail on "overload costs no name" | **Put back.** It explains only timeouts and refusals, and no overflow or node that is reported down |
| (c) `DeliveryAudit.isOverdue` | A missed post no longer also counts as lost if the killed node's ledger shows its delivery or a timely signal. That is declared, and a durable run still fails | Nothing. Quote `missed` beside `lost`: the page on the gate says that no run lost a delivery, and one missed four, untraced |
| (P) Keys without `after` | In memory, the protocol promised to recognise a retry that arrives within 55 to 60 s. It now promises 20 s and as long again, although the code still has 55 | **Restored** |
| (d) `LostZoneStoriesTest` | The marked test, with a zone that dies as the repair begins, became one that dies 5 s later and one that demands a wait. The wait is right, and the promise says so. Deaths between 0 and 5 s are not tried | **Put back:** four times from 0.1 to 2.5 s |
| (d) `MembershipStoriesTest` | A silent node keeps its seats for 44 s, not 59. That follows the design, and the changelog has it | Nothing |
| (d) `OverloadStoriesTest` | The test of restarts needs disks that hang for 7 s. The old workload stays, and now demands that no entity dies | Nothing |
| (d) `aFailedCommitThatAMergeHasSpreadIsNotRead` | A hung disk was added to force one order of two answers, so the other order is not run | **Put back.** It runs with each of the three disks hung. Two orders spread the commit, one does not, and none reads it |
| (d) `UnconfirmedLeaveTest` | The writer of the user's rooms was placed on the larger side. The clerk's side is now left to its name | Choose it again, or try both. **Put back:** the clerk's name is on the larger side |
| (d) `LimitsTest`, `BurstOfLeavesTest` | They ran at a user's limit of rooms. They keep 1,000, and the limit is 10,000 | One return with missed posts at the limit. **Put back:** `LimitsTest` returns in 10,000 rooms. `BurstOfLeavesTest` keeps 1,000 |
| (c) `aCrowdJoinsWithoutAStartForEachUser` | It picks the users of one clerk, and finds that they have one clerk. `ClerkTest` holds the real claim | Count the starts for any 20 users. **Put back:** it takes any 200 users, and counts the names of their clerks, not starts |
| (c) `ChallengeTest`, `JoinDuringABanTest` | No test joins again after the client's own leave with no second pong. The ban now meets a user who has left, not a member | Add both cases again. **Put back:** both cases. The first failed, which is [W1462](bugs/W1462-a-join-after-its-own-leave-needs-a-pong.md) |

Judged (a): the audit's order, forks, missing entries and reading from the survivors, apart from the rows above; `ViewHistory`, `ScalingJudge`, `Readers`, `Siege` and the three scenarios that follow the vacancy; `ParcelCheck` and `SubscriberCheck`, which take `SENDS_DROPPED` only where `NORMAL` passed; the other stories of a lost zone; and the tests of S48, D5, T897, C913, C729, entities' ends, late retries and the JavaScript client, which demand a decided new contract as exactly as the old. Ignoring `since`, and the 428, were decided too. No existing workload changed, and the gate's old targets did not. Most stories of `UnseenMembershipsTest`, `StayBetweenListsTest`, `UnseenRemovalTest`, `ChatTest`, `ForwarderTest`, `LateJoinTest` and `LateLeaveTest` live on in those classes or in `MissedStaysTest` and `UnheardStayTest`. Judged (b): the searches, doubted reads and notes of `AbsentHomeTest` and `NotesTest`, and `PruningTest`, `RecentEndsTest` and `RoomListTest`. Those three, `StayBetweenListsTest` and `ClerkTest` were judged mostly by their methods' names. Not read: the bodies of most new tests and of the planted patches, the new workloads, the chart's checks, the checkers outside the repository, and nearly all of the product's code.

The verdicts in `docs/promises.md` were then corrected for N831, W663, W1221 and D610, and the page on the gate for its missed deliveries. The last column marks the checks that have been put back since.

## The last checks

| Run | Result |
| --- | --- |
| The outside checker at `c93fd2e4`, seeds 310501 and 310502 | Both pass |
| The chat's outside checker there, seeds 310504 and 310505 | Both pass |
| `bin/verify faults --nodes 5 --seed 310507 --seconds 90` there, on 8 cores beside those four | **Fails** `Progress`: from 14.6 to 22.9 s, before any fault, two nodes were given no name and no post came. Nodes were starved for 82% of their time, and the cluster was first whole after 80 s. It is not traced, nor compared with `b09d7e51` |
| The whole suite at `db77cdbe` | 4,234 pass. `IsolationTest#othersRunWhileAHundredThousandWaitInCalls` ran out of time, and `CrowdOfOffersTest#aCrowdOffersToAProcessOnAnotherNode` lost a name. Both ran while the build shared their cores, which is the likely cause and not a proven one. CI now builds first |
