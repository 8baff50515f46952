# L10. An orderly restart ends a node's doubt about its disk, and an agreed read is wrongly `byAllHomes`

**Found by** an attempt to break the fix of [L1](L1-an-agreed-read-lacks-an-acknowledged-write.md), on real nodes.

**How it showed.** Three stand-ins acknowledged four adds. Two stayed off, and the third set its damaged store aside. `byAllHomes` was false, rightly. After that node was stopped and started, it was true, and the adds were missing.
It was true at once if the node had stopped in order and its `state` was emptied.

**Cause.** The doubt was only in memory, and the mark of an orderly stop passed for proof of a whole disk. The check for a lost store asked only whether its folder was there.
By reading, a store that failed and was opened again on another disk was not doubted either.

**Fix.** A stop writes the file `vouched` only if the node vouched for every shard. The file also says how far the store had come. The next start is in doubt unless it finds that file and just that store.
An emptied store counts as another disk, as one does that was rolled back alone ([S10](S10-a-disk-that-comes-back-undoes-a-remove.md)).
A running node remembers how far its store had come. If it finds less when it opens it again, the store counts as damaged, so it is set aside and the node is in doubt.

**Test.** `RestartInDoubtTest`, which also shows that an orderly restart begins no doubt. `PuttingBackSomeFoldersTest.soDoesOneWhoseStoreAloneWasRolledBackOrEmptied` and `RocksStorageTest.aStoreThatIsGoneWhenItIsOpenedAgainIsDamaged`. Each failed without the fix.

**What failed on the way.** Nothing.

**Cost.** One more small file, written at each stop. The first start on a folder of an earlier build is in doubt until its roll call. A node that keeps a single copy, and whose store vanishes while it runs, stores nothing until it is restarted.
