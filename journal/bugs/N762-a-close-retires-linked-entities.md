# N762. A closing node retires entities that pass its shutdown on

**Found by** a model's attempt to break the fix of [N752](N752-a-closing-node-revives-ended-entities.md), which caused it.

**How it showed.** Busy entities trapped exits, and stopped with the reason of a linked neighbour. After `node.close()`, none of 200 ran again.

**Cause.** Only the node's own request to stop counted as a displacement.

**Fix.** On a closing node every `SHUTDOWN` does, unless the entity chose it in the handler of a message.

**Test.** `StoppingBesideOthersTest#anEntityThatPassesOnTheShutdownOfItsClosingNodeRunsAgain`.
