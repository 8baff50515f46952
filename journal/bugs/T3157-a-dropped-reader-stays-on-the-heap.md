# T3157. A reader that is dropped stays on the heap until its process ends

**Found by** a model's test of the fix of [W2460](W2460-a-late-node-leaves-its-clients-in-silence.md) through the public API. Release 0.1.0 does not have it.

**How it showed.** A process made a `Reader` for each of 500,000 short looks at a topic. They left 105 MB.

**Cause.** The node enrolled each for its lapses, and dropped it only when its process was gone.

**Fix.** It holds them weakly.

**Test.** `DroppedReadersTest` failed without it. The case is `lateness/dropped-readers-stay`.

**Cost.** A weak reference for each reader, and a lock when it is first live.
