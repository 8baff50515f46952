# N461. A minute after a zone has died, its groups stop while their new seats catch up

**Found by** the same run as [N460](N460-a-zone-dies-during-a-repair.md). Rooms were given up with `NAME_LOST`, 68 s after the fault.

**Cause.** Three live seats of five got a sixth, so every commit needed the newcomer, which does not vote until it has merged. All groups did so at once, and that took over the 5 s of a commit.

**Fix.** The three live seats first become the homes. Once they have settled, a lost seat is dropped, and only then is one added. It takes five views instead of four.

**Test.** `ReplicaPlacementTest`.
