# Promises and checks, settled

Between `54a85b3e` and `3cbd999b`, 25 promises were weakened or left unsaid, and many checks were loosened after they had failed. A model read each against the code and its tests. The last column is a separate model's review, which ran nothing. [A second review](#a-second-review) has the checks and promises that changed after `3cbd999b`. "Agreed" rests on the manual and on parts of the code or the tests, and "Reason sound" on the argument alone.

| Outcome | Meaning |
| --- | --- |
| Said again | The manual has it, and the named test demands it |
| Put back | The check demands what it did before, or more |
| Open | It is a bug, and among the [known issues](../README.md#known-issues) |
| Right | The change stays, for the reason given |
| **Not settled** | Work is left |

A named test was run for this page only if [the runs](#the-runs) say so. The others are in the suite.

## Promises

| | What had become weaker | What was done | Review |
| --- | --- | --- | --- |
| X1 | Every deadline assumed spare CPU | Open: O4. The assumption is gone from [the promises](../docs/promises.md) | Agreed. The promise is the original one again, and O4 still breaks it |
| X2 | The scale of 120 nodes was not promised, and F3 bounded no merge | Open: L763, which has no marked test. The scale is listed as not shown. F3 is said again: `OldWritersTest#aHealCostsWhatWasWrittenAndNotWhatWasWrittenLongAgo` and `LongCutTest`. In the second, both sides add and remove for 30 s. They wrote 0.5 MB beside 4.6 MB of older data, and all nodes sent 1.0 MB to merge it | The first test bounds no merge after 30 s of writes on both sides. The second was added for that, after the review |
| X3 | A watch that is made late in a cut need not fire | Right. P2 speaks of an unreachable node. A detour carries the same stream, so messages and true signals arrive. The cut still ends the old stream first, and fires its watches. `DetoursTest`, `BridgedCutTest` | Agreed. `DetoursTest` demands the old stream's end in 3.5 s |
| X4 | Waiting beside 1,000 spinning handlers was a limit | Open: R11. The manual calls it a bug, and promises isolation. `BusyHandlersTest` has the part that holds | Agreed. R11 has a marked test |
| X5 | A move assumed that the work shrinks | Open: N94, N97. The assumption is gone | Agreed. Both have marked tests |
| X6 | An ended process's sends by name are dropped after 3.5 s | Open: N831. N750 mended the drop at a kill | Agreed. But `DeliveryCheck` still demands no progress of a killed sender, so only stories guard N750 |
| X7 | The order between name and pid, and between an entity's runs | Said again: `OrderStoriesTest`, `RestartBehindLastSendsTest#aMovedSuccessorDoesNotOvertakeTheGoodbye`. N134 had broken it in callbacks, and is mended | Agreed. In the second test the order is kept by dropping the goodbye |
| X8 | No fate within 15 s. A send by name waits for no room, and can be lost between two runs | The 15 s are said again: `DeliveryCheck`. The rest is right, since it is what a send by pid does. Mail that outwaits its sender keeps the sender's `Down` from coming within 5 s ([addressing](addressing.md#what-is-impossible)). The loss fires a monitor, and `offer` waits for room: `OutboxStoriesTest`. A model's test on real nodes lost such mail when the heir paused for only 1.3 s, which was a bug | Agreed: weaker than before, but within P1. The loss in a pause has since been mended as [N954](bugs/N954-a-stall-during-a-move-loses-messages.md) |
| X9 | In a slow move a monitor watches the next run, and registered names have no holder | The first is right: that run gets the watcher's messages, so only its end can lose them. The second is open: [N930](bugs/N930-a-long-move-shuts-registered-names.md), with the old assertion as its marked test | Agreed. But `AliasesTest#aRegisteredNameHasNoHolderOnceTheMoveHasCommitted` still demands that such a message comes back |
| X10 | No times for a recovery | Said again. `bin/verify faults` demands the 10 s and the 120 s. Open: O4, S413, L3 | Agreed. `SubscriberCheck` and `Fleet` have both limits |
| X11 | An entity's writes of records and enums need a quorum of its group | Right. An entity needs such a quorum for its lease too, and the note is what mends S22 and S25. The price is time: after a restart beside two dead nodes, the seats in reach cannot prove that they have every note | **In part.** It is safe. But these writes stop after a restart beside two dead nodes, and the promise of recovery names no such exception. Only the changelog says that `delete` needs the quorum |
| X12 | A removal waits for every reachable home | Right. Leaving a slow home out let an acknowledged add outlive its removal (S60). The outcome still comes within 5 s. `SlowRemovalsTest` | Agreed. It gives up availability for a right answer |
| X13 | Removed elements leave nothing behind | Said again: `HalfDoneRemovalsTest`, `ResetsTest`. Open while three disks are missing: S9 | Agreed. The first test demands no rows within 15 s |
| X14 | Lists of members need `down`. An idle user's clients are interrupted in a cut from its homes | The first is open: S414. The second is right: a node that reaches no home cannot know that the user is still a member, and guessing lets a removed user read on (W690). It is signalled, and ends with the cut. `JoinInACutTest` | Agreed. The test demands the signal, and the missed post after the heal |
| X15 | Replacing a machine that still runs, also from a snapshot | Said again: `ReplacementStoriesTest`, `ReplacedMachineTest` | Agreed. Only the simulated test has a snapshot |
| X16 | Three folders that are put back lose writes without a warning | Open: D5. D603 and D604 made more such losses noticed | Agreed. Three disks are beyond P4's two crashes |
| X17 | An upgrade needs a stop of all nodes | Right only where the wire version changes: nodes that disagree on a quorum's rules must not serve together, and they refuse each other. Within a version, `RollingRestartTest` holds. A rolling upgrade across versions was never built | **In part.** The refusal is right, and the promises ask no more. But the promise stays weaker: wire versions 7 and 8 each needed a stop of all, and the test upgrades only the application |
| X18 | Strangers, floods and garbage harm nobody | Said again: `HandshakeFloodTest`, `FuzzTest`, `LimitsTest`. W781, W782 and D783 had broken it, and are mended | The manual has it. `HandshakeFloodTest` bounds what strangers hold, and demands that a node gets in. The other two were not read |
| X19 | Private files, and the demo's guard against other sites | Said again: `PrivacyTest`, `InitTest#everyKeyAndTokenIsItsOwnersAlone`, `DemoTest#otherSitesCanNeitherKillNodesNorGetTokens` | Agreed. The three tests demand the modes and the 403s |
| X20 | Eight short promises were unsaid | Said again. A signal before any later message: `RemoteSignalsTest`, `UnfoundHolderTest`. Signals need no room: `BackPressureTest`. Linked before it runs: `RemoteStartTest`. No name lost without a fault, and idle holders: `bin/verify faults`. A mended disk: `RealStateTest`. Overload: `OverloadTest`, `BusyNodeTest`; open are N37 and O4. Status 70 without memory was mended as D780 | Agreed, from a sample of the tests. That of status 70 is `OutOfMemoryExitTest` |
| X21 | A key lasts a minute, and not as long as its message | T210 and T660 to T664 mended what broke the minute; open is W663. The rest is right: messages were retained for a minute then, so no retry has less time than it had. Keys for a year of posts would need an index on disk. The promises and `openapi.yaml` give the time | Agreed for the default retention. W663 leaves the promise broken |
| X22 | A send by a registered name fails at once if its replicas are out of reach | Right, and in the manual. Its holder may be any process, so all later sends of that sender must wait behind it to keep their order. It comes back, and fires the monitors. `UnfoundHolderTest#aSendToItComesBackAtOnceAndHoldsNoLaterOneUp`, and the two cases after it | The reason is sound, but only the signal had a test. Those three cases were added after the review |
| X23 | A first change waits for a pong. Only members may list a room | Right. The pong shows that a change is no leftover of an abandoned connection, which could undo a later one (`ChallengeTest`), and WebSocket clients must send it anyway. The second is the safe default, and `mayList` opens it | Reason sound |
| X24 | A store from before the horizon is set aside | Right. The horizon rises only when the homes have all that was acknowledged, so only unconfirmed writes go, which may take effect never. A merge could bring removed data back. Scenario `horizon` | Reason sound, and in the manual |
| X25 | Among three or four nodes, a durable post needs two disks | D601 and D615 mended the fall to two disks without an operator, and D491 the missing third copy. The rest is right. P4 is about shared state, which takes three disks at every size. Needing all three would stop every room at each restart, and two lost disks of three or four are beyond the assumption on voters | Agreed, since P4 is about shared state. The assumption on voters is no reason: the original promise lacks it |

## Checks

| Check | How it had been loosened | What was done | Review |
| --- | --- | --- | --- |
| Deadlines at full size | The suite allows ten times each | Right for the suite, whose classes share a machine. `bin/verify deadlines` has the old limits. **Not settled:** nothing makes it run before a merge | **Not right** while `.ci/run` lacks it: a deadline at full size can be missed ninefold and pass |
| Scenario `logs`: voided seeds | No checks once two disks were lost in a small group | Put back with D600 and D601, the two losses that it had hidden. No seed is voided | Agreed. The voiding is gone from `DiskFaults` |
| Scenario `logs`: false losses | Excused if a sound folder was judged old | Open: D610. **Not settled:** the scenario counts and excuses them until that is mended | Agreed: not settled. That check also ends once a group has had under three seats |
| Scenario `logs`: how many disks may go | It took the product's own word | Put back with D615: `ScalingJudge` decides it | Agreed. It reads the views' members and seats, and not their flag |
| Scenario `membership` | Its history began anew after some restarts | Put back with D600. A restart waits for every voter | Agreed. The excuse is gone |
| Three homes in a group of three | Demanded only after one more post | Put back with D491 | Agreed |
| Scenario `reminders` | Those set after the seats were empty are exempt from one check | Right. That check infers from empty seats that a later ring was forgotten, which is false for one that was set afterwards. They must still come once, and not early | Agreed. The other checks still cover them |
| Scenario `topics` | A node leaves only if its view can spare it | Right. A leave that leaves fewer than three must be refused (T450) | Reason sound |
| Scenario `horizon` | Its operator runs `down` in one more case | Right. Three disks that are away together may hold the only copies, so the cluster must wait for the operator. No check of data changed | Agreed. Only the operator changed |
| Scenario `node` | The application's time does not count towards 15 s. A monitor is judged from a successor's end | Right. No runtime can bound a handler or a stop hook, and P2 counts from the death (N291). `SuccessorSignalCheckTest` pins both sides | Agreed. The promises name the excluded time |
| `bin/verify faults` | A bridged cut counts only until the nodes have met | Right, as X3. It counts again whenever no third node can bridge. **Not settled:** it demands no signal when one of several bridges is lost. `DetoursTest` has a lost bridge | Agreed: not settled |
| `StallingServers` | Detours are off | `BridgedCutTest` is new, and has the default settings. **Not settled:** the other tests of the gateway still turn detours off | Agreed: not settled |
| `Shop` | Detours are off | **Not settled.** One case of `CommandsTest` needs a cut between two that lasts, and the others share its cluster | Agreed: not settled |
| The simulator's defaults | No scenario took a detour or rested, and seeds of `node` failed with detours | The checks count a detour as a connection, while a node has one and the faults allow one. That traces the failed seeds: see below. `SimulateTest#itHoldsWithDetoursToo` runs four scenarios so. **Not settled:** detours are off for most seeds, and no scenario rests | **In part** (`efeba7fb`). The old check was wrong, and runs without detours are unchanged. That a stream could outlive its bridge unnoticed [has been mended since](#put-back-after-this-review) |
| The audit: order | Demanded only within a connection | Right. A post that outlives its connection is in no order with the next one's (L16). Holes and repeats are still judged across connections | Reason sound |
| The audit: a late signal | It is not also a loss | Right. The run fails for that very signal. `LateSignalVerdictsTest` | Reason sound |
| The audit: `TIMEOUT` | It is no late signal of a death | Right. The owner is in reach. It still needs a fault or an overload to explain it, and still fails if it comes 5 s after a missed post | Agreed. A slow client explains it too |
| The audit: `INVALID_POSITION` | One in an omitted room is excused | Right. The sign-in had said that the user was out, so the next join must deny the old position. Its posts are still judged against the membership | Agreed. It is excused once for each omission |
| The audit: a killed node | Repeats in its last moment, and clients that it had not saved, are not judged | W812 mended the false repeats. The record died with the node, and `BenchTest` demands that no delivery is `unaudited`. **Not settled** until clients record outside the nodes | Agreed: not settled |
| `workloads/small/sick-machine.json` | A quarter of the load, after two failed audits | Open: [L931](bugs/L931-sign-ins-are-slow-after-lost-packets.md). **Not settled:** the first load was not run again | **Not put back.** The file still has the load that was cut to pass, and L931 has no marked test |
| The library's outside judge | Excuses a killed sender's burst, and a bridged cut after 6.5 s | The first hid N750, which is mended: `UnfoundHolderTest#aKillDoesNotDropTheLastWords`. The second is right, as X3. That judge is not in this repository | Reason sound |
| The chat's outside judge | Excuses a resting node's closes, and the `left` of an old leave | Right. A close with 1001 loses nothing. A `left` with `rejoined` is the only signal of the hole between two stays. Stays that were never told are mended: W705, W765, W769 | Reason sound |
| `Talker` | It repeats an unconfirmed first join | **Not settled.** The slow first join is not traced. | **Not put back** |
| `SlowCrowdTest` | Four cores for two, and it waits out `unavailable` | The wait is right: a host that lacks posts must be told, and the limit is the same. The cores are **not settled**. `AudienceTest` pins W280 without a clock | Agreed on both. The wait needs the host's `Suspended` |
| `RollingRestartTest` | Eight cores for four | **Not settled.** Its failure on four shared cores may be O4, and is not traced | Agreed: not settled |
| `WritesTest` | A remove beside a dead home has 3 s more | Right, as X12. Only removes before the stream's end get that time, and adds keep their limit | Agreed. The case's name still promises a quarter of a second for every write |
| Tests of last sends | Larger mailboxes, and a stall of 2.5 s for 4.4 | The mailboxes are right, as X8. The long stall is back as N831's marked test | That test stalled for only 3.8 s. Since the review, it and its control stall for 4.4 s |
| `LateWritesTest`, `EntityWritesTest` | A late add must be set aside, and not merged | Right, as X24. The add was never acknowledged, and an acknowledged one must still win | Agreed |
| `WaitingInLineTest` | More topics, in place of a longer delay | The longer delay is back as C430's marked test | Agreed |
| `OrderStoriesTest` | `NO_CONNECTION` for `NORMAL` | Right. In a cut, `NORMAL` would say that all messages have come. The deadline is the same (N412) | Agreed. The old demand contradicted P1 |
| `JoinInACutTest`, `CutOffNodeTest` | Their users are kept running | Right, as X14. A case of its own has the idle user | Agreed |
| `ChallengeTest` | A first change waits for a pong | Right, as X23 | Reason sound |
| `DoorTest` | It asks fifty times as often | Right. It had demanded L211: refusing a trickle that causes no queue. The fault and the limits are the same | Agreed. Its workload changed with the design, and L211 gives the cost |
| `DeferredTasksTest` | Overdue recovery may take every idle worker | Right. It takes only a worker that would sleep, and live tasks must still get their share | Agreed. A new case pins the narrower rule |
| `bin/plant` | One bug was no longer caught, and three were missed on real nodes | Each of the four also names a quick test, which catches it. `logs` still misses `log-smaller-group-counted`, and [a new scenario](#log-smaller-group-counted-settled-later) catches it. **Not settled:** the three were not run again on real nodes, and no passing run of the whole of `bin/plant` is on record | Agreed: not settled |
| The outside judges | They missed planted lies, and some subjects had no run | **Not settled.** No new planting is on record. [The passes](passes-after-3cbd999b.md) say what has been run since | Not settled |
| `RemindersScenario` | Changed after `3cbd999b`, in `5760e00c` | Owed reminders are judged in every seed | Stricter. The old one was wrong: it skipped checks after two lost disks, which hid D601 in `logs` |
| `SavedScenario` | The same | Loads, saves and reads are judged in every seed | Stricter, for the same reason. No assertion changed |
| `VersionsScenario` | The same | Final values are judged in every seed | Stricter, for the same reason. The old one counted a key as checked even when it had skipped it |
| `ReturningClientCheckTest` | Changed after `3cbd999b`, in `18e8540b` and `c9bc5813` | The audit allows repeats to a client that lost its position and signed in without one (W812). An excuse for posts in no ledger was taken back | The old audit was wrong: the protocol replays such a room from the join. No older case changed, and two controls still count a repeat |

## The review of C913

[C913](bugs/C913-a-widened-reply-has-the-old-numbers.md) (`6606fd18`) makes a record unreadable if its pid takes numbers of another width.

- **The refusal weakens no promise.** Such a reply had arrived with the wrong type. Unchanged types, stored keys and values of `3cbd999b` read as before.
- **It can break a program** that read "Widen `int` to `long`: Works" as covering a pid, and only monitored that pid or left it null. The changelog does not say so.
- **The manual's new sentence turns a bug into a limit.** It confines changes to fields, but a bare `Set<Integer>` that is sent to a name still reaches a `Set<Long>` as a wrong value. So does the reply once `Pid<Set<Integer>>` becomes `Pid<Set<String>>`, since only one side has a mark, although the table calls that unreadable. Both are from reading the code. The README has since listed the first.

## The runs

All had two cores.

| Run | Result |
| --- | --- |
| `node` with `--detours`, 40 seeds from 431000, at `3cbd999b` | 431011, 431015 and 431026 failed, each with a monitor that did not fire in a cut. An earlier commit had failed four |
| Those three, with only the check changed to know detours | All passed. So each monitor's target was in reach by a detour |
| `AliasesTest` | N930 shows: 170 of 200 came back |
| With `--detours`: 20 seeds each of `streams` and `processes`, and 4 each of `node` and `topics` | All passed, twice. `slow-to-notice` is still caught at the first seed |
| `BridgedCutTest`, six times, four of them beside other work | All passed |
| The new plants: `rights-end-unheard`, two of `codec-*` and two of `keys-*` | Each was caught by its test, which passed without it |
| `unbounded-mailbox`, `losses-count-in-full`, `answers-before-catching-up` and `log-smaller-group-counted` | The same |
| `log-smaller-group-counted` in the simulator, at `9ef7ab0e` | **Missed** in its 1,000 seeds |
| `durable-delivered-early` and `durable-keys-forgotten`, made again | Caught at seed 1, which passes without them |
| `overtaken-name`, made again | Caught at seed 1 |

## `log-smaller-group-counted`, settled later

Since a seat is dismissed before it is dropped, a group of five shrinks with commits on the dropped seat only by `down`. The new scenario `shrinking` brings that about beside a second lost disk, and the patch names it in place of `logs`, which is unchanged. It caught the bug at seed 3, by a lost commit. Without the patch, its first form failed seed 139 of 160, where it destroyed a founder before there was a cluster. It now spares those.

## A second review

This is a model's review of `3cbd999b` against `1d249065b`. It wrote none of the changes, read the differences, and ran no test for them. It agrees with the verdicts on X1 to X25 as they stand above, having compared them with the manual and the known issues, but not with the product's code. X11 and X17 are settled only in part, as X2 and X22 were until they got their tests, and every row that says "not settled" still is.

No file in `workloads` changed, nor did `FaultRunTest`, `BenchTest`, `Talker`, `bin/verify faults` or `.ci/run`. No older test got more cores, or a mark that lets it fail.

### Less strict, and not put back

| Check | What is looser | What would make it as strict |
| --- | --- | --- |
| `NotesTest` (W870) | A leave among the 2,000 that fill the notes is sent again if it takes over 3 s | Demand `done` as the first answer. Nothing promises 100 leaves in 3 s |
| `JoinInACutTest` (W874) | In its set-up, each 10,000 writes have the time that all had | Begin all at once. They are not its subject |
| The plant `log-smaller-group-counted` | It names a scenario that was made for it | Make `logs` catch it |

### Put back after this review

| Check | What was done, as the review proposed |
| --- | --- |
| `Person`, and the single leaves of `NotesTest` and `OrderOfAnswersTest` (W870) | Each is sent once, and must be `done` |
| `JoinInACutTest` (W874) | It reads once |
| `PostAudit` (W852) | A post without an answer needs an explanation, whoever made it |
| `DeliveryCheck` (N1130) | The old judge was wrong. The new one excuses a killed sender's drop only in a fault |
| Scenario `upgrade` (C727) | Every seed also has lamps, with a new constant in a field that the old version knows. Old nodes must not read those, and their saves must not replace them. A decoder that guessed a constant and a save that ignored one were each caught at seed 1 |
| `Network`, with `--detours` | Both ends must name the same bridge, which must run, be awake and be linked to each. All four cases of `NetworkTest` fail with the old rule |
| `WaitingInLineTest` | The old set-up is a second case, in which all must become live and none be suspended. The case with a lease must be told within 5 s. The old case was wrong, and [had passed by chance](bugs/L3-a-recovery-takes-longer-than-ten-seconds.md) |

Two further models reviewed what was changed after that.

| Check | Verdict |
| --- | --- |
| `CopiesStoriesTest` (D1053) | Stricter. Forcing the new flag either way fails one test |
| `ScalingJudge` | The old one missed a view that lived for 0.4 ms, in seed 155 of `records`. The rule is the same, and it sees more views |
| Scenario `records`, `DiskFaults`, topics' `Excuses` | As strict as before. A third of the runs of `records` have the old clocks in place of the stepping one |
| Scenario `upgrade` | As strict, but for the refusal that C727 intends |
| `Network`, with `--detours` | Stricter than before. Unlike `3cbd999b` it excuses a cut that a named bridge serves, which is right |
| `WaitingInLineTest` | Stricter. The old set-up now demands no suspension, which holds at its seed and not at 1 of 16 others (L3) |

### Less strict, and rightly so

| Check | Why |
| --- | --- |
| `ViewHistory`, `log.pml` (N460) | Three steady seats meet every majority of six, and of the five that include them |
| `DeliveryAudit` (W812) | A client that signs in without a position asks for the room from its join |
| `Audit.mayBeUnentered`, with `StoredAudit` and `Bench` (W812) | It excuses only an intact post that is stored once, from the 30 s before its node was killed. The rest of the reading back is stricter |
| `PostAudit.hasFailed` (W1051) | A post by somebody who was surely outside must not be accepted |
| `PowerCutTest`, `SavedStoriesTest`, `MembershipStoriesTest` (D600) | Four of five need `down`, because going on lost writes. New cases demand the wait |
| `UnfoundHolderTest`, `UnwantedSearchTest` (N750) | A killed sender's `Down` has 3 s for 100 ms, since its last words must come first |
| `ChangedKeysTest`, `SpellingsTest` (S726) | Without `@RemovedFields` the old version may be refused, where it had erased an entry |
| The join in `OrderOfAnswersTest` (W871) | A refused join must have no effect. The order is demanded as before |
| The case `patient-post-appears-twice` (W1061) | The post may be given up as one that may take effect. Its control still allows none after 30 s |

### The others

| Verdict | Checks | Why |
| --- | --- | --- |
| Stricter | `MembershipScenario`, `LogsScenario`, `Readers`, `RemindersScenario`, `SavedScenario`, `VersionsScenario`, and the rest of `DiskFaults` | No seed is voided, and no history begins anew |
| Stricter | `ScalingJudge`, `LateNodes`, `GivenUpSeats`, `Transcript`, the model's `power-cut`, `SimulateTest`, `TimingTest`, `bin/plant` | New faults, or new demands |
| Stricter | `Tally` and `Slots` (W1050), `JoinCheckTest`, `RemaindersTest` | Posts before `live` are judged, and a removed user is owed a gap |
| Stricter | `NewConstantsTest`, `SparedValuesTest`, `UnknownPartsTest`, `TopicLogTest`, `PauseTest` | They had demanded a partial value, a forgotten key or half a handler, and now forbid it |
| Stricter | `AliasesTest`, `LateLedgerTest`, `OrderStoriesTest`, `LostZoneStoriesTest`, `ObservationsTest`, `OldFoldersTest`, `SettingsTest`, `DocumentsTest`, `Installation` | The old cases stay, beside new ones |
| As strict | `RollingRestartTest` | Only labels changed. Its audit is above |
| As strict | `RaceDrill`, `Racers` | The paused node must hold a name. No limit changed |
| As strict | `FaultCheckTest`, `ChatTest`, `ForwarderTest`, `ProtocolTest`, `RestartInDoubtTest`, `CodecTest`, `UpgradeTest`, `KotlinMessagesTest` | Each demands the new answer as exactly as the old |
| As strict | `RecordsStoriesTest` | The old case is `keysBeforeASilenceAreNotReadBack`, unmarked |
| As strict | `StateTest` | Only the writer's own reading back is exempt from the block |
| As strict | `Recorder` and the other clients of the benchmark, `StallingServers`, `ServerApiTest`, `CrowdsTest`, `CursorTest`, `KeyLookupTest` and the other unit tests | They follow a changed interface |

### Promises that are weaker than at `3cbd999b`

Each is the cost of a fix, and is in the manual or the changelog. The first is now the known issue W1132. The review also listed the chat's minute for retries with posts in memory. That still holds, and the manual says it again.

| Promise | What is weaker | Review |
| --- | --- | --- |
| The JavaScript client tries for `patienceMs` (W1061) | It gives up an unconfirmed post after a minute, after 20 s with posts in memory, and after 15 s against an older server | Sending no more is right. Giving up is not needed: it could wait for its own post to be delivered, which has the key |
| Four of five resume after a power cut (D600) | They wait for the fifth, or for `down` | Right |
| Three nodes go on with two (D601) | Three that are left of five need all three | Right |
| A killed process is dead to all at once (N750) | Its `Down` and its names wait for up to 3.5 s | Right |
| A type may change by the table | A removed field must be declared. A widened pid makes a request unreadable, and an old version's removal can be refused | Right: each had given a wrong value or erased one |
| Only age and size delete messages | Most clocks must be right. Keyed messages stay for 135 s, and a removed node's limit stays | Right |
| Topics take what is published | Keys and a handler's publications have budgets. Export and history stop at what they cannot decode | Right: a refusal replaces a repeat, a crash or a hole |
| A leave or a removal is answered once it is on disk | It waits up to 3 s beside a silent node, and every node must run the chat | Right |

The review corrected the verdicts on durable topics, the chat's posts and recovery in [the promises](../docs/promises.md), and added one on changed types. L763, W1013, W855 and L931 are open and have no marked test.
