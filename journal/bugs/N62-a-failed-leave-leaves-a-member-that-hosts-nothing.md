# N62. After a leave has failed, the node stays a member but hosts nothing

**Found by** a tester of the operator's tools, on real nodes. It is partly open.

**How it showed.** `bin/troupe drain` failed, since the only other host of a kind was down. The node kept its seats, but `status` went on saying that it was leaving, `/ready` was 503, and it took no kept process.
When that other host died again, its processes ran nowhere. Nothing was lost. A restart of the node ends it, and so does another drain.

**Cause.** A leave begins with a drain. If that fails the leave is called off, but the drain was not taken back (`Departure`).

**Fix.** The failed leave takes back its own drain (`NamesService.callOffDrain`). The node hosts again once the view no longer has it as leaving, and tells the other nodes, so that topics wait for its subscribers again if it is lost.
Drains are counted, so one that was ordered by itself, by SIGTERM or by another leave stands.

**Still open.** Nothing can undo the application's `onDrain` tasks, such as Tidewire's, which sends its clients away. So a node that has any hosts kept processes again, but `/ready` and `status` go on showing it as leaving until it is restarted, although it stays. A node that has none is ready again.

**Test.** `LeavingTooManyTest#aNodeWhoseLeaveHasFailedHostsProcessesAgain`, which failed without the fix, and `#aLeaveThatHasFailedCanBeOrderedAgain`. `ListingTest` has two cases for the topics.
`LeavingTooManyTest#aNodeWithDrainTasksIsReadyAgainAfterItsLeaveHasFailed` shows what is open, and is expected to fail.

**What failed on the way.** Nothing.

**Cost.** `Draining` and `DrainHeard` carry a flag, within version 5 of the wire. New processes may start on a node that its operator still wants to remove; the next drain moves them.
