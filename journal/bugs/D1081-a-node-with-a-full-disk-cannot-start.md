# D1081. A node whose disk is full exits at its start

**Found by** a model's test of full disks on real nodes: `full-start` in `verify/cases/disks`.

**How it showed.** The node exited, since it could not write `admin-url`. With all disks full, none could return to delete anything; see [D380](D380-a-full-disk-passes-for-an-old-one.md).

**Cause.** That file is made anew at each start, and a failure was fatal.

**Fix.** If its bytes find no room, `admin-url` is a symbolic link whose target spells the URL, which takes no block. Commands read either form. If even that fails, the node starts, and logs the `--url` that commands then need.

**Test.** `UnwrittenUrlTest`.

**Cost.** After such a start, and until the next, the data folder has a link that leads nowhere. A script that reads the file by itself finds nothing.

**Then it did not become ready.** In three of the case's four starts RocksDB had no room to open its stores. To be ready without a store would tell a rolling replacement that the next disk may go, which could lose data.

**Second fix.** A data folder has a file `ballast` of 8 MiB. A start on a full disk frees half of it, and a start with room puts it back. On a disk that is into its reserve, RocksDB opens without flushing its write-ahead log, so the room that it needs does not grow with that. All four starts of `disks/full-start` now become ready. A large store was not tried.

**Its test.** `BallastTest`. `FullDiskStoriesTest` has a node with no ballast left, which is ready only once there is room, and needs no restart.

**What is left.** A disk that was full before the upgrade has no ballast, and each start on a disk that stays full halves it. Nor does it help against a program that at once takes whatever is freed. Such a node is ready only once there is room, and loses nothing. To mend that, its stores would have to open without a write. `OpenBugsTest#aNodeWithoutBallastStartsOnAFullDisk` is marked.
