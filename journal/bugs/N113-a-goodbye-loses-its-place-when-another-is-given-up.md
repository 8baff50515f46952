# N113. A last send loses its place when another one is given up

**Found by** a model review of the fix of [N100](N100-a-successor-waits-for-another-receiver.md), in the simulator. It shows in the same way without that fix.

**How it showed.** A moving user said goodbye to a room in a long stop hook, and to a hall whose node had stalled. The room then got the next run's `join` before the `leave`. That happened in 6 of 150 simulated runs with random last sends, and no link was cut in any.

**Cause.** After 7 s the sends for the hall are given up, by evicting the dead process. Those for the room go on waiting, and the successor must keep their place. But the places were looked up among the process's attachments, which are gone after the eviction, so none was announced.

**Fix.** `KeptRun` takes hold of the sender at the death, and asks that for the places.

**Test.** `GoodbyeToAMovingRoomTest#theGoodbyeKeepsItsPlaceIfAnotherIsGivenUp`, which failed without the fix. In the same 150 runs no message now overtakes another, and as many arrive as before. It was not tried on real nodes.

**What failed on the way.** Nothing.

**Cost.** Such a move tells the other nodes of its places, as others do, which takes a round trip, or 500 ms if a node is silent.

**Review.** The test failed with the fix taken out. In 150 simulated runs with other seeds, stalls of 6 to 14 s and up to three further moves of the sender, no message overtook another or came twice.
