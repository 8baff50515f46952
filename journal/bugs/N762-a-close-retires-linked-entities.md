# N762. A closing node retires entities that pass its shutdown on

**Found by** a model's attempt to break the fix of [N752](N752-a-closing-node-revives-ended-entities.md), which caused it.

**How it showed.** Busy entities trapped exits, and stopped with the reason of a linked neighbour. After `node.close()`, none of 200 ran again.

**Cause.** Only the node's own request to stop counted as a displacement.

**What failed first.** Three fixes guessed why the entity had stopped. One went by the reason, one marked the running handler, and one had each process pass "word of the close" on with its messages.
The last still missed a message by name, through a topic or from a plain thread. Two tests sent the same message with opposite meanings, so no guess could pass both.

**Fix.** The node no longer guesses. An entity that begins to stop after its node has begun to close runs again, whatever its reason. Its `onStop` and its watchers get `SHUTDOWN`, and `stopAndReply` sends nothing.
That reverses [N752](N752-a-closing-node-revives-ended-entities.md) for the seconds of a close: a signalled second run is safer than an entity that silently stays down. It also mends an entity that stopped in a callback during a close, reported `NORMAL` and ran again.

**Test.** `StoppingBesideOthersTest#soDoesOneThatHearsOfItFromAPlainThread` was marked, and passes unchanged. Its twin demanded the opposite, and now demands the second run and `SHUTDOWN`.
`StayingStoppedTest` closes the node just after the last handler, and `ConfirmedEndsTest` closes it among stops in callbacks.

**Cost.** None. A process has one flag fewer, and a send no longer reads it.
