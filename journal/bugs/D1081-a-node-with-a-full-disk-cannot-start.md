# D1081. A node whose disk is full exits at its start

**Found by** a model's test of full disks on real nodes: `full-start` in `verify/cases/disks`.

**How it showed.** The node exited, since it could not write `admin-url`. With all disks full, none could return to delete anything; see [D380](D380-a-full-disk-passes-for-an-old-one.md).

**Cause.** That file is made anew at each start, and a failure was fatal.

**Fix.** If its bytes find no room, `admin-url` is a symbolic link whose target spells the URL, which takes no block. Commands read either form. If even that fails, the node starts, and logs the `--url` that commands then need.

**Test.** `UnwrittenUrlTest`.

**Cost.** After such a start, and until the next, the data folder has a link that leads nowhere. A script that reads the file by itself finds nothing.

**What is left.** The case still fails, since it demands a ready node. None of its four starts exited, but only the first became ready within 25 s. In the others RocksDB had no room to open its stores, and `status` showed the node as starting and unable to use its disk. A node is ready only once `CatchUp.hasAllThereIs`, which needs an open store of shared state. In the simulator, a full disk under the logs alone did not keep it from being ready.

No fix was built. To be ready without a store would tell a rolling replacement that the next disk may go, which could lose data. A file that reserves room for the opening might do. `FullDiskStoriesTest#itBecomesReady` is marked, and `#itDoesOnceThereIsRoom` shows that the node needs no restart.
