# Trying to break the system

After [the first fixes](checking-the-fixes-from-outside.md), separate model reviews tried to make real nodes lose confirmed data or answer wrongly. Three took the core, the chat and the operator's tools
at `83554cf6`. Then new ones read each group of fixes and tried to break it. A find had to repeat on unchanged nodes, and to pass without its trigger. Each has [a page](bugs/README.md) that says who found it.

| Who | Finds | The worst |
| --- | --- | --- |
| The core | 10 | Two versions' `set`s of one entry removed each other (S23) |
| The chat | 6 | 500 slow clients that came back ran their node out of memory (W14) |
| The operator's tools | 7 | After `confirm`, an agreed read lacked an acknowledged write (C12) |
| Five model reviews of the fixes | 28 | A fix let 20,000 short jobs kill their node (N35) |
| Four model reviews of the fixes of those | 9 | A fix removed entries that nobody had removed (S40) |

**The fixes brought in many of these.** Two cures were worse than their bugs and were undone: those of S25 and N37. The last bug hunt still found something each, so we do not think that the list is complete.
Nobody has attacked the last small fixes on real nodes, beyond running the scripts that had shown their bugs: D27, D28, T28, T29, and the two undoings.

## Every run of the checkers
No rule was excused. Other work ran on the machine's other cores. `NodeEvent.Down` gained a field, so the later runs used a copy of the outside checker with that one pattern changed.

| Commit | Check | Seeds | Verdict |
| --- | --- | --- | --- |
| `83554cf6` | The outside checker, 150 to 200 s, 5 to 7 nodes | 7101 | **Failed**: a kept process was down for 7.7 s just after a heal. That led to N34 |
| | | 7102 and 7107, only planned events; 7111 | Passed |
| | Copies of it with record keys, agreed reads, hung and failing disks and emulated power cuts. Their new rules were not tried on falsified histories | 7103, 7104, 7106, 7108 to 7110, 7112, 7113 | Passed |
| | The chat's checker | 7201, 7203, 7208 | Passed |
| | | 7205 | **Failed** `close`, probably as below; not traced |
| | The same with a hook that throws at random | 7206 | **Failed**: one last post stayed unconfirmed, probably for that hook; not traced |
| `1cc6ff05` | The outside checker, light | 7402 | Passed |
| | The chat's checker | 7302 | **Failed** `close` six times. The three that were traced are as below. Seed 7301 did not start |
| `4e586209` | `bin/verify faults`, with its new loads and faults | 7511 | **Failed**, as below |
| | | 7512 | Passed |
| | The chat's checker | 7521 | **Failed** `close` 34 times, as below |
| `5fa70013` | The outside checker, default load, cores 50% busy | 7504 | Passed |
| `023e2a08` | The outside checker: light; light with only planned events; default load | 7501, 7502, 7503 | Passed, 1.8 million cases |
| | The chat's checker | 7522, 7523 | **Failed** `close` once and 37 times, as below |
| | `bin/verify faults` | 7513 | Passed |
| `8658d046`, the last fix | The outside checker, light, 40 s | 7505 | Passed |
| | `bin/verify faults --only RESTART_BESIDE_HUNG_DISK --slowdown 16` | 7531 | **Failed**: in the last 7.5 s one name had no holder, and three clients heard nothing of a room. Nobody asked for that name then, so the load may have been too thin. The rooms were not traced, and there was no control |
| | `bin/verify sim`, all 22 scenarios, 5,016 runs | 228 from 75000000 | **One failed**: [S41](bugs/S41-a-write-among-three-linked-nodes-ends-unknown.md) |

**The rule `close` is wrong for a cut-off node.** The protocol has such a node close a `sign_in` with 1013 after 6 to 8 s, and another rule of the checker demands that. A copy allows that close after 6 to 8.1 s, if a cut touched the node; a second reader has read it. Seeds 7521 to 7523 pass with it.
It was widened for seed 7522, where the record does not show that the user was beyond the cut.

**The failure of seed 7511 was a mistake of `bin/verify faults`.** Its new hung disk demanded that another node restart and become ready meanwhile. The rest of that storm had restarted four of five voters, and then the cluster rightly waits for every voter.
That demand now has a storm of its own, `RESTART_BESIDE_HUNG_DISK`, as the model review proposed. A hung disk and a restart still mix with all other faults, and the cluster must recover after them.

`bin/verify faults` caught planted copies of C1, S3, S2 and N2, in one run each. **It missed L1.** In five minutes of `bin/verify flood`, memory levelled off at 27 MiB and no probe failed.

## Tests that became weaker or narrower
A separate model review read these. They judged the other changed tests that they read to be as strict.
- `ComingBackTest`'s bound on fences is now expected to fail, since the fix of S9 gives it up for a right answer.
- `ChangedKeysTest#aRemoveThatHasTakenEffectIsNeverRefused` got another cut, and then passed without the fix of S21. A second test has the old cut again. It accepts any outcome but a refusal, since the remove is now acknowledged by then. It was not run against the old code.
- `ChangedTypesTest#zeroDoesNotBecomeAnEmptyTextInAKey` no longer decodes. A model review confirmed that behaviour on real nodes.
- `AudienceTest` follows the new rule for blocked clients, and `BacklogOfAUserTest` has the case that it no longer covers.
- A test of D14 that was expected to fail waits 40 s like its sibling, and not 10 s. Real nodes took under 3 s.

## Tests that failed on four cores
`BenchTest`'s partition, with seven nodes on four cores of a busy machine, missed P4's 3 s in three runs of three ([L4](bugs/L4-a-slow-machine-misses-the-heal.md)). In turn on four busy cores, its workload took 4.9 and 5.2 s, and 8.4 and 7.1 s at `83554cf6`. On seven cores it took 1.3 s.
A call in `BusyHandlersTest` timed out once. Six more runs each of this code and of `83554cf6` passed. The scheduler has not changed, and the likely cause is [a handshake of the JVM](busy-handlers.md#a-handshake-beside-a-full-crowd).

## Leads that nobody had followed
The first three have since become W23 to W26 and S42, but for the map whose keys become equal.
- Limits on names and posts count UTF-16 units, and not characters. A text frame with invalid UTF-8 gets `error` and not 1002. A token's `exp` can overflow.
- The demo's page has no heartbeat, so it would wait for ever on a paused node.
- A new enum constant in a set's element makes the set unreadable on old nodes, and so does a map whose keys differ only in a new field. Both throw.
- The bounds on lobbies and on undecoded messages do not shrink with a small heap.
- Running out of files was not tried, since the limit could not be lowered on a running node. Nor were clocks that jump, and read-only mounts.
