# D43. `get` of a key of fences stops three nodes

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** `bin/troupe get troupe/fence/rooms/ada` ended three nodes of five, six times of six, and told the operator to try again.

**Cause.** `get` may read reserved keys. A home took any that began like a fence's for one that Troupe had made, and threw if it was too short. The reader then asked the next home.
Other keys of fences, traces and baselines were looked for in the wrong shard, and so could seem to hold nothing.

**Fix.** `get` refuses those three kinds of key, and a home bears a short one.

**Test.** `ReadsTest.aGlimpseOfTheRecordsThatLieWithAnotherKeyIsRefused` failed without the fix. In the review's story on real nodes, no node exits now.

**What failed on the way.** Nothing.

**Cost.** None.
