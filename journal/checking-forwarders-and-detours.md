# Checking forwarders, rests and detours

Since `6de6b2c3`, workers serve the sockets, posts pass through forwarders, names recover in lists, members are listed from stored rows, sick nodes rest and cut streams take detours.
A separate model review, which had written none of that, ran the outside checks and read the changed tests.

## What was promised

The five promises, the main job and SAV-1 to SAV-10 are [unchanged](../docs/promises.md). These are new in the manual.

| Promise | Checked on real nodes by |
| --- | --- |
| A cut is signalled before it is routed around, and the loss of the third node is another cut | The library's checker, as changed below |
| A stream loses and repeats nothing on a detour, or on its way back | P1 in that checker and in `bin/verify faults` |
| No promise depends on a rest, and the node comes back by itself | All checks, with lost packets and slow disks |
| A `complete` list has every change that was `done` before the request | The chat's checker, as changed below |
| A client gets a room's posts up to its user's leave | The same |
| An older folder opens whole, and no list is `complete` before it is right | [Upgrades](#upgrades) |

## The runs

RUNS

## Upgrades

Five nodes of an old build got 1,112 users in 62 rooms, some with odd names, who joined, posted and left. All nodes were stopped while 30 users were in mid-change, and started on the new build.
Every list that called itself `complete` had to be exact, from the first moment, and had to agree with each user's `signed_in`. Then 120 users changed rooms, and the lists were read again.

UPGRADES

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
| No test is marked `@KnownBug` now | So no test pins O4, L3 or W351 |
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
