# S3153. A starved or cut-off node sends each write to every member, and can end of it

**Found by** a model's [second run on 120 machines](../120-machines-again.md).

**How it showed.** A node that its host starved failed in the warm-up: "its thread troupe-state is stuck". In the partition, the minority's state threads made steps of half a second, just while those nodes had their signals to give.

**Cause.** A late stand-in does not count as hopeful, so a write went on to the next, until none was left. To a starved node all peers look late, and so they do in a cut, where the stand-ins wait for their announcements. Each choice then searched the write's 120 copies for each of 120 members.

**Fix.** With nine copies that may yet be confirmed, a write goes to no further late node. Members whose streams are silent come last, and do not use up the places of those that are heard. A choice reads the copies once.

**Test.** `StandInsTest` saw a write go to all 120 in both its cases. `StrandedWritesTest#threeOfFortyTakeWritesFromTheFirstMomentOfACut` guards the promise that the limit could have cost.

**Cost.** A node that is wrongly thought late is not tried while nine others that are heard all hang.
