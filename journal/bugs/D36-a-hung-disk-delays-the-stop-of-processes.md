# D36. A hung disk delays the stop of a node's processes by 20 s

**Found by** a model review of the operator's tools, on real nodes, together with [D32](D32-a-write-waits-for-a-hung-disk-at-a-stop.md).

**How it showed.** A node with a frozen data folder was stopped. Closing its admin endpoint took 20 s, and its processes ran on meanwhile.

**Cause.** The endpoint closes first, and it deleted `admin-url`.

**Fix.** The endpoint only lets go of the lock that makes that file count. The file is deleted after all else has stopped.

**Test.** `ClosingEndpointTest` was seen to fail without the fix. It checks the order, and no disk hangs in it. In the review's story on real nodes, the log no longer says that the endpoint took 20 s.

**What failed on the way.** Nothing.

**Cost.** None. The JVM still waits those 20 s for the disk, at the end.
