# N62. After a leave has failed, the node stays a member but hosts nothing

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** `bin/troupe drain` failed, since the only other host of a kind was down. The node kept its seats, but `status` went on saying that it was leaving, `/ready` was 503, and it took no kept process.
When that other host died again, its processes ran nowhere. Nothing was lost. A restart of the node ends it, and so does another drain.

**Cause.** A leave begins with a drain. If that fails the leave is called off, but the drain was not taken back (`Departure`).

**Fix.** The failed leave takes back its own drain (`NamesService.callOffDrain`). The node hosts again once the view no longer has it as leaving, and tells the other nodes, so that topics wait for its subscribers again if it is lost.
Drains are counted, so one that was ordered by itself, by SIGTERM or by another leave stands.

**The second fix.** Nothing could undo the application's `onDrain` tasks, such as Tidewire's, which turns clients away. So a node that had any went on showing as leaving.
A task can now come with its undoing, `onDrain(task, undo)`, which runs when the last drain is taken back. Then the node is ready again, unless an undoing throws. Tidewire takes clients again.
A leave can also fail after its drain, if another leave of the same node has failed meanwhile and too few nodes are then left. That drain is now taken back too.

**Test.** `LeavingTooManyTest#aNodeWhoseLeaveHasFailedHostsProcessesAgain`, which failed without the fix, and `#aLeaveThatHasFailedCanBeOrderedAgain`. `ListingTest` has two cases for the topics.
`LeavingTooManyTest#aNodeWithDrainTasksIsReadyAgainAfterItsLeaveHasFailed` and `#aLeaveThatFailsAfterItsDrainTakesThatBack` failed without the second fix. `#theTasksAreUndoneUnlessAnotherDrainStands` and `ChatTest#clientsAreTakenAgainOnceADrainIsUndone` cover the undoing.

**What failed on the way.** Nothing.

**Cost.** `Draining` and `DrainHeard` carry a flag, within version 5 of the wire. New processes may start on a node that its operator still wants to remove; the next drain moves them.
An application that turns clients away in a task must give its undoing, or `/ready` says yes after a failed leave while it still turns them away.

**Review.** The change was read, and no fault was found. It was not tried on real nodes.
