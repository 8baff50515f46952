# D1300. After a restart beside two dead nodes, logs wait for an operator

**Found by** a model's review of the promises, as [X11](../promises-and-checks-settled.md): an entity's writes of records stopped, although the promise of recovery named no such exception.

**Cause.** Those writes need the entity's notes, which are a log. So saved state and durable topics stop in the same way. A restarted seat votes only once it has merged from three voters, and two are left.

**Why it must wait.** A commit may be on the two silent seats and the restarted one. If the two are only cut off, and the third is back on an old disk, then one disk is lost, and to go on would lose that commit. A rollback by a few seconds leaves no trace. The restart was a third failure of that group, if a short one.

**What changed.** The wait used to be needed until a dead seat's whole history had been copied. It is now needed only until [one heir has merged](../replacing-a-dead-seat.md), about 50 s after the deaths. The promise of recovery and the manual say so. `status` names the nodes and the `down` command, after which the group goes on with no loss on record.

**Fix.** [The machine's memory now proves](../a-machine-vouches-for-its-disk.md) that a folder was not rolled back, after an orderly stop or a crash of the process. The new start then counts at once: as a voter, as a seat and as a home. On five real chat servers with two dead, the third was ready 8.5 s after a restart, and all rooms took posts.

**Test.** `OwnDiskStoriesTest`, `SureVotersTest` and `LostZoneStoriesTest#aNodeThatRestartsOnItsOwnDiskIsNoFurtherLoss`.

**Still open.** After a reboot, or in a new pod, nothing proves it, and the group waits as above. `LostZoneStoriesTest#norIsOneWhoseMachineHasLostItsPower` is marked. The view also waits if two of three surviving voters restart at once.

**Sign-ins wait too.** In the chat's checker, seed 918231 restarts one node beside two dead ones. Some 30 sign-ins then got neither an answer nor a close for 12 to 14 s, until the two were back. `ae0fa7da` does the same. By reading, `SignIn.look` counts the restarted node as in reach, although its seats do not vote.

**Cost.** [The decision](../a-machine-vouches-for-its-disk.md#the-cost) has it: four small files in shared memory, and one store to memory for each sync.
