# Checking forwarders, rests and detours

Since `6de6b2c3`, workers serve the sockets, posts pass through forwarders, names recover in lists, members are listed from stored rows, sick nodes rest and cut streams take detours.
A separate model review, which had written none of that, ran the outside checks and read the changed tests.

## What was promised

The five promises, the main job and SAV-1 to SAV-10 are [unchanged](../docs/promises.md). These are new in the manual.

| Promise | Checked on real nodes by |
| --- | --- |
| A cut is signalled before it is routed around, and the loss of the third node is another cut | The library's checker, as changed below |
| A stream loses and repeats nothing on a detour, or on its way back | P1 in that checker and in `bin/verify faults` |
| No promise depends on a rest, and the node comes back by itself | Both checkers and `bin/verify faults`, with lost packets |
| A `complete` list has every change that was `done` before the request | The chat's checker, as changed below |
| A client gets a room's posts up to its user's leave | The same |
| An older folder opens whole, and no list is `complete` before it is right | [Upgrades](#upgrades) |

## The runs

Each began with five real nodes and the default settings. Every run is listed. Up to three ran at once, on separate cores and one disk.

| Check | Commit | Seed | Cores | Verdict |
| --- | --- | --- | --- | --- |
| The library's checker: a bridge, a cut pair and loss | `a70735ab` | 51106 | 8 | **Failed** P2 28 times, all on detours. Passed by the changed judge |
| Those, slow links and deaths: 9 faults, 2 rests | `d2dc7099` | 51202 | 6 | **Failed** P2 55 times. 54 were on detours, and one is [N412](bugs/N412-a-cut-after-last-sends-makes-a-signal-late.md) |
| Any faults: 9 | `d2dc7099` | 51205 | 6 | **Failed** P2 30 times, all on detours. Passed by the changed judge |
| Planned faults: 10 | `6abf2456` | 51302 | 6 | Passed: 1,069,606 cases |
| The chat's strict checker: 6 faults, 1 rest | `a70735ab` | 51101 | 8 | **Failed.** One post followed a leave's `done`, which is [W411](bugs/W411-a-post-follows-the-clients-own-leave.md), now mended. And a resting node closed 45 connections |
| 8 faults | `d2dc7099` | 51201 | 3 | Passed by both judges: 183,578 deliveries |
| 8 faults, with five lost disks | `6abf2456` | 51307 | 3 | **Failed** `members`, which is [S414](bugs/S414-lists-of-members-stay-incomplete.md). All else held: 162,521 deliveries |
| 7 faults, with a rest and a kill of all | `6abf2456` | 51310 | 3 | **Failed** by S414 again, and a resting node closed 39 connections. All else held: 188,628 deliveries |
| S414 with one client, twice | `6abf2456` | | 7 and 8 | It showed both times. The first script's `down` was not accepted; the second's ended it |
| Accepted against history: a kill of all with an empty and an old disk, a bridge and loss | `d2dc7099` | 51204 | 3 | Passed: 69,484 accepted posts |
| Two kills of all, with an old disk | `d2dc7099` | 51208 | 3 | Passed: 20,596 |
| `bin/verify faults`: two hung disks, a bridge, loss, a kill and a drain; 1 rest | `d2dc7099` | 51203 | 7 | Passed, but recovered in 111 s of the 120 |
| Any faults, of which only a join began | `d2dc7099` | 51206 | 7 | **Failed** *Progress*, and *Topics* by one slow replay: [S413](bugs/S413-hints-never-end-under-load.md). Starved for 41% of the time |
| A control: that seed on the old build | `6de6b2c3` | 51206 | 7 | **Failed** the same two. Starved for 98% |
| A control: resets, at the whole load | `6de6b2c3` | 51303 | 6 | **Failed** *Progress* in the same way. Starved for 99% |
| Resets, at the whole load | `6abf2456` | 51304 | 6 | Passed, but was first whole after 114 s. Starved for 13% |

**The library's judge had to be changed**, since it takes two nodes for apart as long as their link is cut. For 108 of the 112 watches that it wrongly faulted, the record has messages between those nodes within the watch's 5 s.
For the other four it has them before and after, and the logs show that the stream stayed open. In the copy, a cut stops counting 6.5 s after it began, and only while some third node may reach both.

**The chat's judge** has a copy too. It allows the closes 1001 and 1013 while a node's log says that it rests, and a rest only just after lost packets. It is stricter in two ways: a `complete` list has no time to lag, and `left` must follow the posts from before the leave.

**Not tried:** most faults of `bin/verify faults`, since its runs spent their time waiting; a loss of power; F1 to F3; a rest from a slow disk under load, since the hung disks caused none; L12 on real nodes; traces under faults; the simulator; `bin/verify deadlines`. Neither changed judge was tried on falsified records.

## Upgrades

Five nodes of an old build got 1,112 users in 62 rooms, some with odd names, who joined, posted and left. All nodes were stopped while 30 users were in mid-change, and started on the new build.
Every list that called itself `complete` had to be exact, from the first moment, and had to agree with each user's `signed_in`. Then 120 users changed rooms, and the lists were read again.

| From | Stopped by | Seed | On `a70735ab` |
| --- | --- | --- | --- |
| `6de6b2c3` | SIGKILL | 51102 | Passed: 2,441 memberships, and all 3,230 posts in both replay and history |
| `54a85b3e` | SIGTERM | 51104 | Passed: 2,466 memberships. Its posts were only in memory, and each room told their loss |

All lists were complete 11 and 12 s after the first sign-in, on 3 shared cores.

**Programs.** The public classes of `54a85b3e`, `6de6b2c3` and `a70735ab` were compared with `javap`. Of what the manual and examples of `54a85b3e` name, only `Colocator` has gone since `6de6b2c3`. `Chat` has lost its constructor with `beforeAMove`, which they did not show.
The changelog has the step for both. `Node` and `Names` have new abstract methods, which matters only to a class that implements them. No old program was compiled.

## The code that nobody had read

| Read | Verdict |
| --- | --- |
| Resting | One bug, [N410](bugs/N410-the-only-host-of-a-kind-rests.md), which is mended. That fix has had no review |
| Detours | Nothing found. All lanes of a detoured stream share the live lane of two others, so its bulk can delay their posts. That was not measured |
| Traces, timers and Kotlin's collections | Nothing found. They were only read |

No scenario of the simulator takes a detour or rests. Only `DetoursTest` and `HealthTest` do, without the protocols above them.

## The changed tests

All that were changed or deleted from `6de6b2c3` to `a70735ab` were compared, and those of the log's second thread. New test classes were not read.

| Change | As strict? |
| --- | --- |
| L12, two tests; L4; L3 | Yes. They lost their marks and nothing else. L3 is still a known issue at full size, and L4's 3 s are still missed on full cores, under O4 |
| L5 | **It does not pass unchanged.** It was deleted with two others and the grace that they timed. Its successor demands more, that a user's absence shows not at all, but on one node and with no member lost |
| N39 | **It does not pass unchanged**, and no code could. The test now calls `retireKind` first. Until an application does, lists stay incomplete as before |
| That left no test marked `@KnownBug` | So no test pins O4, L3 or W351 |
| `Circumstances`, for bridged cuts | The first 5 s are demanded as before. **After that, no.** It takes the nodes' own word that they have met, demands no signal when the third node is then lost, and none for a bridged cut within 2 s of a detoured one. `DetoursTest` and the outside checker cover the second of these |
| `detours=false` in `StallingServers` and `Shop` | Yes: the same assertions, on cuts that last. But these tests no longer run the default, so no test of the gateway sees a detour |
| `Moves` in `bin/verify faults`, `InvitationsTest`, two cases of `MovingTest` | They went with `Colocator`. The first only counted |
| `CongestedForwardingTest`, a case of `SlowClientThatRecoversTest`, two of `RoomListTest` | They went with forwarding between nodes |
| `JoinInACutTest` and `CutOffNodeTest` keep their users running | **No, by design.** With no home in reach, an idle user's clients are now interrupted, where they stayed live. A new case pins that, and the changelog says it |
| `ChallengeTest`, and the fuzzer's client | **No, by design.** A connection's first change now waits for a pong |
| `GivenUpUserTest`, `ChatTest` and `BacklogOfAUserTest` strike the forwarder | Yes. It has the user's old part |
| `DeferredTasksTest` | **No, by design.** Overdue recovery may take every idle worker. A new case pins when |
| The log's scenarios | Stricter: three whole homes, and no false record of a loss |
| `KotlinMessagesTest` | Yes. What was refused must now be copied, and the rest is still refused |
| The benchmark's audit | The same for every older event, but that a room which `signed_in` omits may now get posts, from the kept position on and without a hole. `degrade` excuses signals as a cut does, even if only a disk is slow |
| The benchmark's load | The same rates, sizes and due times, from other random draws. **But** its set-up starts no users, `crash` of a user strikes the forwarder, and runs with sockets get a touched heap from 5,000 users a node. So old and new figures differ by more than the library |

## The cost of a post, and a death

`6de6b2c3` and `d2dc7099` ran three times each in turn on 32 cores: `steady` at 500,000 for 15 s on 12 of them, and `node-death` for 30 s on 24. The host kept the cores waiting for 20 to 229 s a run, so compare the pairs.
Every audit passed, and so did the 25 tests of `bin/verify deadlines` at `d2dc7099`. Part of the gain is the benchmark's own, as the last row above says.

| | `6de6b2c3` | `d2dc7099` |
| --- | --- | --- |
| µs a post | 40.5; 55.2; 47.6 | 25.5; 35.0; 30.2 |
| p99 in calm, ms | 4.2; 6.2; 4.4 | 4.1; 4.7; 4.3 |
| Sign-in p99, ms | 3.9; 7.0; 5.6 | 4.0; 7.5; 5.3 |
| Bytes a process | 1,628; 1,635; 1,634 | 1,469; 1,462; 1,453 |
| Recovery, s | 6.2; 6.1; 5.8 | 5.0; 5.6; 5.6 |
| Bystanders' worst second, ms | 594; 438; 369 | 444; 221; 154 |
| Deliveries missed, with posts in memory | 0; 4; 0 | 0; 11; 5 |

[W400](bugs/W400-a-direct-write-leaves-a-list-wrong.md) and [S401](bugs/S401-an-unsynced-write-outlives-an-earlier-one.md) were mended after all these runs. A further model review read the fixes of W400, W411, W352 and N410, and found no bug in them. S401's fix is the one that it proposed.
