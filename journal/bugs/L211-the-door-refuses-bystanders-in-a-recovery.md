# L211. The door refuses bystanders during a recovery

**Found by** `node-death` against `54a85b3e`: the bystanders' worst second had gone from 285 to 950 ms.

**Cause.** A recovery keeps the door's probe waiting for 40 to 400 ms. The door then admitted 16 posts a round, although all posts together took a few percent of a core. Each refusal added its `retry_after_ms`, and shortened nothing.

**Fix.** A probe that has waited under half a second is late only if a crowd was admitted behind it. [The journal](../what-the-redesigns-cost.md) has the options and the figures.

**Test.** `AdmissionWindowTest#aTrickleIsNotRefusedWhileOtherWorkKeepsItWaiting`. `DoorTest` asked a thousand times a second, which is now a trickle. It asks fifty times as often, with the same fault and limits.

**Cost.** An overload of few, heavy requests builds a queue of half a second before the door closes.
