# W2551. Both clients hide a post whose key was used before

**Found by** models' tests of the clients on real nodes, at `ae0fa7da`.

**How it showed.** A bot used a key again after its first post had expired. The room published the post, and history had it. Both clients passed over it without a gap.

**Cause.** They dropped every post whose room, author and key were among the last 20,000 that they had seen. That dated from before retries brought a position.

**Fix.** The filter is gone. Only the room decides what is a repeat, and neither client sends a try that it could publish twice.

**Test.** "every post that the room has published is told, also one whose key was used before", on both clients. It replaces the half of an older test that demanded the hiding.

**Cost.** If another sender's late retry without a position is published twice (W663), the clients now show what history shows.
