# T2437. An owner's memory serves posts that no erasure can find

**Found by** a model's test of the real client. A room kept posts for 5 s. After a user's erasure had its 204, a returning client still got that user's posts.

**Cause.** An erasure searches the disks, and the owner served a minute from memory, whatever the topic's limits.

**Fix.** Before each read, the owner lets go of what is beyond half of the topic's age or size. The disks decide about the rest.

**Test.** `RevisionsTest#theOwnersMemoryKeepsToTheTopicsLimits`.

**Cost.** A topic that keeps less than two minutes, or little room, serves more of its replays from the disks.
