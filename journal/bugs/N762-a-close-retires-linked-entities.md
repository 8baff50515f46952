# N762. A closing node retires entities that pass its shutdown on

**Found by** a model's attempt to break the fix of [N752](N752-a-closing-node-revives-ended-entities.md), which caused it.

**How it showed.** Busy entities trapped exits, and stopped with the reason of a linked neighbour. After `node.close()`, none of 200 ran again.

**Cause.** Only the node's own request to stop counted as a displacement.

**Fix.** On a closing node every end does, unless the entity chose it at a message or a timer, with no call failing of a shutdown in that handler. A first fix went by the reason alone, and a second attempt to break it found a plain `stop()` in `onExit`, and a stop after a failed call.

**Cost.** An entity that ends in a callback while its node closes without a drain runs once more, as at `3cbd999b`.

**Test.** `StoppingBesideOthersTest#anEntityThatPassesOnTheShutdownOfItsClosingNodeRunsAgain`.

**Still open.** A review by reading found more ways: a message's handler that stops after `receiveSignal`, a joined future, or `NO_PROCESS` from a neighbour. `soDoesOneThatWaitsForTheSignalInAHandler` is marked.
