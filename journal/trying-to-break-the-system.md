# Trying to break the system

After [the first fixes](checking-the-fixes-from-outside.md), testers who had written none of the code tried to make real nodes lose confirmed data or answer wrongly. Three took the core, the chat and the operator's tools
at `83554cf6`. Then new ones read each group of fixes and tried to break it. A find had to repeat on unchanged nodes, and to pass without its trigger. Each has [a page](bugs/README.md) that says who found it.

| Who | Finds | The worst |
| --- | --- | --- |
| The core | 10 | Two versions' `set`s of one entry removed each other (S23) |
| The chat | 6 | 500 slow clients that came back ran their node out of memory (W14) |
| The operator's tools | 7 | After `confirm`, an agreed read lacked an acknowledged write (C12) |
| Five testers of the fixes | 28 | A fix let 20,000 short jobs kill their node (N35) |
| Four testers of the fixes of those | 9 | A fix removed entries that nobody had removed (S40) |

**The fixes brought in many of these.** Two cures were worse than their bugs and were undone: those of S25 and N37. The last testers still found something each, so we do not think that the list is complete.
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
@@ROWS
**The rule `close` is wrong for a cut-off node.** The protocol has such a node close a `sign_in` with 1013 after 6 to 8 s, and another rule of the checker demands that. A copy allows exactly that close, and a second reader has checked it.

**The failure of seed 7511 was a mistake of `bin/verify faults`.** Its new hung disk demanded that another node restart and become ready meanwhile. The rest of that storm had restarted four of five voters, and then the cluster rightly waits for every voter.
That demand now has a storm of its own, `RESTART_BESIDE_HUNG_DISK`, as the tester proposed. A hung disk and a restart still mix with all other faults, and the cluster must recover after them.

`bin/verify faults` caught planted copies of C1, S3, S2 and N2, in one run each. **It missed L1.** In five minutes of `bin/verify flood`, memory levelled off at 27 MiB and no probe failed.

## Tests that became weaker or narrower
Someone who had not changed them read these. They judged the other changed tests that they read to be as strict.
- `ComingBackTest`'s bound on fences is now expected to fail, since the fix of S9 gives it up for a right answer.
- `ChangedKeysTest#aRemoveThatHasTakenEffectIsNeverRefused` got another cut, and then passed without the fix of S21. A second test has the old cut again. It accepts any outcome but a refusal, since the remove is now acknowledged by then.
- `ChangedTypesTest#zeroDoesNotBecomeAnEmptyTextInAKey` no longer decodes. A tester confirmed that behaviour on real nodes.
- `AudienceTest` follows the new rule for blocked clients, and `BacklogOfAUserTest` has the case that it no longer covers.
- A test of D14 that was expected to fail waits 40 s like its sibling, and not 10 s. Real nodes took under 3 s.

## Tests that failed on four cores
`BenchTest`'s partition, with seven nodes on four cores of a busy machine, twice missed P4's 3 s by about 0.1 s. At `83554cf6` it did so in one run of two ([L4](bugs/L4-a-slow-machine-misses-the-heal.md)).
@@BUSY

## Leads that nobody has followed
- Limits on names and posts count UTF-16 units, and not characters. A text frame with invalid UTF-8 gets `error` and not 1002. A token's `exp` can overflow.
- The demo's page has no heartbeat, so it would wait for ever on a paused node.
- A new enum constant in a set's element makes the set unreadable on old nodes, and so does a map whose keys differ only in a new field. Both throw.
- The bounds on lobbies and on undecoded messages do not shrink with a small heap.
- Running out of files was not tried, since the limit could not be lowered on a running node. Nor were clocks that jump, and read-only mounts.
