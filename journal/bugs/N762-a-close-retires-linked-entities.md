# N762. A closing node retires entities that pass its shutdown on

**Found by** a model's attempt to break the fix of [N752](N752-a-closing-node-revives-ended-entities.md), which caused it.

**How it showed.** Busy entities trapped exits, and stopped with the reason of a linked neighbour. After `node.close()`, none of 200 ran again.

**Cause.** Only the node's own request to stop counted as a displacement.

**Fix.** On a closing node every end does, unless the entity chose it at a message or a timer, in a handler that cannot have heard of another's end: no call failed in it, it received no signal, and it made no future of a call or an end. A first fix went by the reason alone, and a second attempt to break it found a plain `stop()` in `onExit`, and a stop after a failed call. A review found `receiveSignal`, futures and `NO_PROCESS`.

**Cost.** An entity that ends in a callback, or in such a handler, while its node closes without a drain runs once more, as at `3cbd999b`.

**Test.** `StoppingBesideOthersTest#anEntityThatPassesOnTheShutdownOfItsClosingNodeRunsAgain`.

**Still open.** A third attempt to break it kept the future of a neighbour's end in a field, or passed the end on in a message, and stopped in a later handler. `soDoesOneThatStopsInALaterHandler` is marked. A mark on the process, for any end that it hears of after the close has begun, has not been tried.
