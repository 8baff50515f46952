# D1300. After a restart beside two dead nodes, logs wait for an operator

**Found by** a model's review of the promises, as [X11](../promises-and-checks-settled.md): an entity's writes of records stopped, although the promise of recovery named no such exception.

**Cause.** Those writes need the entity's notes, which are a log. So saved state and durable topics stop in the same way. A restarted seat votes only once it has merged from three voters, and two are left.

**Why it must wait.** A commit may be on the two silent seats and the restarted one. If the two are only cut off, and the third is back on an old disk, then one disk is lost, and to go on would lose that commit. A rollback by a few seconds leaves no trace. The restart was a third failure of that group, if a short one.

**What changed.** The wait used to be needed until a dead seat's whole history had been copied. It is now needed only until [one heir has merged](../replacing-a-dead-seat.md), about 50 s after the deaths. The promise of recovery and the manual say so. `status` names the nodes and the `down` command, after which the group goes on with no loss on record.

**Not built.** After an orderly stop, the folder's mark shows that it is as its last start left it, and the seat could vote at once. It would have to record in which shards it voted. That would not help after a crash, and `status` already advises against a restart while nodes are missing.

**Test.** `LostZoneStoriesTest#aRestartBesideALostZoneWaitsUntilAnOperatorGivesThatUp`, and `itNeedsNoOperatorOnceEachGroupHasReplacedOneSeat`.

**Still open.** What is left is a known issue, and `LostZoneStoriesTest#aNodeThatRestartsOnItsOwnDiskIsNoFurtherLoss` is marked for it.

**Sign-ins wait too.** In the chat's checker, seed 918231 restarts one node beside two dead ones. Some 30 sign-ins then got neither an answer nor a close for 12 to 14 s, until the two were back. `ae0fa7da` does the same. By reading, `SignIn.look` counts the restarted node as in reach, although its seats do not vote.
