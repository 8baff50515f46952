# N62. After a leave has failed, the node stays a member but hosts nothing

**Found by** a tester of the operator's tools, on real nodes. It is open.

**How it showed.** `bin/troupe drain` failed, since the only other host of a kind was down. The node kept its seats, but `status` went on saying that it was leaving, `/ready` was 503, and it took no kept process.
When that other host died again, its processes ran nowhere. Nothing was lost. A restart of the node ends it, and so does another drain.

**Cause.** A leave begins with a drain. If that fails the leave is called off, but a drain cannot be taken back (`Departure`).

**Fix.** None was built. The application's `onDrain` tasks have run by then, such as Tidewire's, which sends its clients away, and there is no call by which to undo them. So the node cannot truly say that it is ready again.
It could take kept processes again all the same. That is untried: the drain of its topics would have to be taken back too, and processes would move back to a node that its operator wants to remove.

**Test.** `LeavingTooManyTest#aNodeWhoseLeaveHasFailedHostsProcessesAgain` is expected to fail.
