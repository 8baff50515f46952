# C9. A worker that ends a session can be overtaken by the next stream

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** With that worker held for a moment, `Down` came after the next stream's `Up`, so `reachable()` lacked a connected node.

**Cause.** A session is detached, and only then are its signals queued. In between, `Peer.open` saw no session to wait for.

**Fix.** The peer remembers the last session until its signals are queued, and `open` waits for that one. It lets go then, so that a departed peer's tables do not stay in memory.

**Test.** `EndingOnAWorkerTest`.

**What failed on the way.** Nothing.

**Cost.** None that we know of; not measured.

**Review.** By reading only, nothing was found. The original test is unchanged.
