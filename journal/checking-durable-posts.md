# Checking durable posts

Posts on disk, reminders and the record of lost logs came together. A separate model review, which had written none of them, ran the outside checks and read the changed tests.
[The promises](../verify/README.md#the-map-of-tests) that it took from the manual are SAV-1 to SAV-10, each with its checks.

## The runs

Each used a fresh seed, and all but one began with five real nodes. Every run is listed. The second build had the library of `55cdfb16`, which was pushed after it.

| Check | Commit | Seed | Cores | Verdict |
| --- | --- | --- | --- | --- |
| The outside checker of the library | `9a3c011c` | 41101 | 6 | Passed: 5 faults, 1,373,993 cases |
| | `55cdfb16` | 41205 | 6 | Passed: 11 faults, 1,646,021 cases |
| That of the chat, with a hook | `9a3c011c` | 41102 | 8, beside a benchmark | Passed: 5 faults, 151,852 deliveries |
| That of the chat, strict | `55cdfb16` | 41206 | 8 | Passed: 6 faults, 160,748 deliveries |
| `bin/verify faults --nodes 5 --seconds 90` | `9a3c011c` | 41103 | 8 | Passed: 7 faults, 21,935 posts. It did not test F1 |
| | `55cdfb16` | 41207 | 8 | Passed: 5 faults, 31,033 posts. It did not test F1 or F2 |
| Accepted against history: two kills of all nodes, with an old and an empty disk | `9a3c011c` | 41104 | 3, shared | Passed: 20,650 accepted posts |
| Three kills of all, with an old disk | `55cdfb16` | 41208 | 3, shared | Passed: 40,863 |
| A kill of all with two empty disks; two more; a pause, a silent death and an old disk | `55cdfb16` | 41209 | 3, shared | Passed: 95,370 |
| Three nodes: two kills of all, two silent deaths and a restart | `55cdfb16` | 41212 | 3, shared | Passed: 102,938 |
| A control with `--keep-posts 0`: one kill of all | `55cdfb16` | 41210 | 3, shared | **Failed, as it must**: 6,204 of 13,843 were lost |

In `bin/verify faults` the nodes waited for cores in 75% and 92% of their time. No lost stream or name was put down to that.

**The chat's checker had to be changed**, since only members may now list a room. Its first copy only gives the nodes a hook that lets anybody list one.
The *strict* copy has no hook. A member asks for the last list, so an empty room is not judged, and two of three other lists are of the asker's own room.
It also excuses no lost gap by a fault or by a minute's absence, and no key that is published twice by a new epoch. The library's checker is unchanged.

**Accepted against history** is new. It uses that checker's faults, while 48 clients keep 240 posts going to 40 uneven rooms. Four posts in five have a key, and are repeated until they are accepted.
In the end each accepted or delivered post must be in `history` at its number, no post twice, no refused one at all, and no number missing. No client may get a lost gap, not even one that was away throughout.

**Not tried:** a loss of power, since a kill keeps the page cache; a lost disk among three nodes; the planned faults alone, which [failed one case](checking-the-redesigns.md) before; and on real nodes, reminders, the exporter, expiry and a full log.

## The protocols

| Read | Verdict |
| --- | --- |
| Reminders | One bug, [S310](bugs/S310-a-reminder-that-threw-does-not-come-again.md), which is mended. They had never run with a durable topic. Seeds 1 to 160 of `reminders` pass with the fix, which has had no review |
| S220, S223, D224 | Nothing found |
| S221 | Nothing found. But a false alarm gives a shard's topics a new epoch, and `durable-topics` loses only one disk at a time, so no scenario forbids that beside two |
| S225 | Nothing found: the further copies are announced and counted like any others. Its cost when homes are merely slow is still not measured |

## The changed tests

All that were changed or deleted from `d8134bce` to `55cdfb16` were compared, but for cases that were only added, and refitted patches.

| Change | As strict? |
| --- | --- |
| `StrandedWritesTest` makes another write first | Yes. Four mistakes were planted in the announcing of a write, before S225 and after. Both forms catch the same two. Each of the others removes only one of two paths to it |
| The two guards in `horizon` | Yes. Each acts only where the scenario itself would have thrown, on an empty list |
| Its operator also acts once a node has left in doubt | It acts in one more case, in which [the manual](../docs/cluster.md) says that the horizon waits for `down`. So the old form demanded too much |
| N291 | Yes. The 5 s run from the last look at which that successor lived and was in reach, as for any holder. Its test pins both sides to 0.1 s |
| The [tests of notes](notes-of-records.md) | One is stricter. Two assert another result, as exactly, and it is the one without a cut. `KeyCodeTest` went with its mechanism |
| One of those, after a restart of the remover's node | **No, by design.** What was left used to go by itself. Notes go only once a later run of the entity writes, since no other node may write its log |
| L210 and L212 | The audit is unchanged. One `INVALID_POSITION` gap in an omitted room is now excused for all clients, as it was on sockets. A client that its last node did not save comes back as a new one, so its absence is not audited |
| `SlowCrowdTest` has four cores for two | Its size, limit and assertions are the same. With more time to spare it would notice W280 less often, which `AudienceTest` now pins without a clock |
| `RollingRestartTest` | Stricter: it fails if its new version is no different |
| `DoorTest` asks fifty times as often | **No, by design.** It no longer demands that 1,000 requests a second are refused behind a delay of 300 ms, which was [L211](bugs/L211-the-door-refuses-bystanders-in-a-recovery.md) |
| `DiskFaults` | A lost disk now counts until its posts are back too, so the next loss may come later. Without posts it is the same |
| `DurableStoriesTest` takes two orders after a death | Yes. Both have each post once, one `Suspended` and no gap. Nothing promises a delivery before the poster's receipt |
| `GivenUpTest` tries nine delays | Stricter. All must hold, the old one among them, and one must still put both changes into one view |
| `MovingTest` has four cores for two | Its timing and assertions are the same, so it finds the same wrong answers. **But it meets [W281](bugs/W281-a-change-starves-while-its-user-keeps-moving.md) less often**, which is the system's fault, is not mended, and has no test of its own. The change was therefore undone |
| The checks of topics, `ProtocolTest`, `SuccessorTest` | Stricter. An eviction excuses no repeated key for 15 s, a kill no lost post, and 6 s became 4 |

The rest follow a changed signature or limit, or have moved. `InvoiceNumbersTest` runs its right counter for five seeds, where the wrong one took 80 to fail, so it is an example and no check.

## Afterwards

A whole run at `d74f854b` failed `LimitsTest#aClientCannotSitOnAReplay`. The test signed in, and only then stopped reading. With a pause of 150 or 400 ms put between the two, its client read all 300 posts, was rightly left open, and the test failed in the same way. With 80 ms or less it passed.
That the failed run had such a pause is inferred. The client now stops before it signs in, and passes with all eight pauses. The limits and the assertion are the same.

Full size on a machine of 32 cores, with the same library code, three runs each. Nothing was lost or repeated.

| | Audit | Recovery, s |
| --- | --- | --- |
| `shapes/faults-in-a-surge` | passed 3 of 3 | 4.0, 3.8, 4.0 |
| `shapes/every-fault-in-a-surge` | passed 2 of 3 | 7.4, 39.7, 7.6 |

In the failed run, names were lost near its end, and their rooms were not live again before it finished. Its virtual cores had waited 875 s in all for their host, against 1 to 8 s in the other runs. It was not traced further.
