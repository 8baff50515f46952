# S41. A write among three linked nodes ends `Unknown`

**Found by** the simulator, in one of 5,016 fresh runs.

**How it showed.** In `bin/verify sim --scenario zones --seed 75000058 --nodes 3`, a node had been linked to two others for over 3 s, so its write had to be acknowledged. It ended `Unknown` after 5 s. That outcome is true, and nothing was lost.

**Cause.** A node that stands in for all homes first tells the members in reach ([L1](L1-an-agreed-read-lacks-an-acknowledged-write.md)), and waits up to 3 s for one that has just fallen silent.
In the trace, one home was away and the other two had just been cut off. The first stand-in was chosen while those two were still expected to answer, so it was not asked to announce its copy.
It was asked only when the other stand-ins had announced theirs, 2.8 s later. By then a second cut had silenced more members, and its own wait began.

**Fix.** The writer asks for that announcement as soon as it expects no home to answer, so all run side by side. If a home answers after all, a copy that is waiting only for its announcement counts as stored.

**Test.** `StrandedWritesTest.aWriteIsAcknowledgedThoughItsHomesFallSilentAndThenAnotherMember` failed without the fix in all its three cases. `SimulateTest.aWriteAmongThreeLinkedNodesIsAcknowledged` replays the seed, which passed with this fix alone.

**What failed on the way.** Nothing.

**Cost.** If all homes are slow but then answer, up to two more nodes may have announced themselves for nothing. Not measured.
