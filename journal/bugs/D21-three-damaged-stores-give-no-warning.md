# D21. `status` gives no warning when all homes of a shard have set their stores aside

**Found by** a model review of the operator's tools, by reading.

**How it showed.** Three of five nodes started with damaged stores. They were all the homes of some shards, and `status` had no warning.

**Cause.** The warning of [D5](D5-putting-back-three-folders-loses-writes.md) counted only folders that were old or empty at the start.

**Fix.** A node also reports the views from the setting aside of its store until it has caught up.

**Test.** `PuttingBackSomeFoldersTest.threeDamagedStoresAtOnceGiveTheSameWarningAsThreeOldFolders` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** It is a false alarm if three running homes set their stores aside one after another, with no new view in between.
