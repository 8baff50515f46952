# N762. A closing node retires entities that pass its shutdown on

**Found by** a model's attempt to break the fix of [N752](N752-a-closing-node-revives-ended-entities.md), which caused it.

**How it showed.** Busy entities trapped exits, and stopped with the reason of a linked neighbour. After `node.close()`, none of 200 ran again.

**Cause.** Only the node's own request to stop counted as a displacement.

**Fix.** On a closing node every end does, unless the entity chose it at a message or a timer, and had not heard of the close.
A process has heard of it for good once, after the close has begun, a call of its has failed, a message has come back, or it has learned of an end that was no normal one: by a signal, `whenDown` or `isAlive`.
So has one that the close stops. Each passes that on to the local pids that it sends to, and to those who watch it.

**What failed on the way.** A first fix went by the reason alone, and missed a plain `stop()` in `onExit`. A second marked only the running handler. It missed a future that was kept in a field, and an end that was passed on in a message.

**Test.** `StoppingBesideOthersTest#anEntityThatPassesOnTheShutdownOfItsClosingNodeRunsAgain`, in twelve ways.

**Open.** `#soDoesOneThatHearsOfItFromAPlainThread` is marked. A message by name, through a topic, from a plain thread or from another node is an ordinary request. An entity that stops at it stays stopped, as it would on a node that is not closing.

**Tried again.** Each message from outside a process was made to count as word of the close. The marked test then passed, but N752 was back: `#butOneThatAPlainThreadStopsDuringTheCloseStaysStopped` failed.
In both tests a plain thread sends the same message after the neighbour has begun to stop. Only its reason differs, and the node cannot see that. So no fix is possible for a plain thread. A mark on messages by name, through topics and between nodes was not built.

**Cost.** An entity that ends in a callback, or after it has heard of the close, while its node closes without a drain runs once more, as at `3cbd999b`. A process has one more flag, which each send reads. Speed was not measured.
