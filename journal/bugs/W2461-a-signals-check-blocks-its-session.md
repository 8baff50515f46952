# W2461. A user who types gets no posts, if `mayPost` blocks

**Found by** a model's test of the clients and hooks on real nodes.

**How it showed.** The hook took 2 s for one user, as it may. She sent typing signals for 8 s, and got neither a post nor a signal for up to 25 s.

**Cause.** The default `maySignal` calls `mayPost`, and ran inside the session.

**Fix.** It runs in a process of its own, as `mayPost` does for a post, and the signal is refused as `unavailable` after 3 s. A session sends its signals in the order in which they came, whichever check ends first. Hooks that have neither method cost nothing more.

**Test.** `BlockingHookTest`.

**What the fix broke.** A model's test of it found that with any `mayPost`, a signal just before a close was dropped, and the 17th of a burst refused. A close now waits for the open checks, and as many may be open as a client may send at once. `BlockingHookTest#aBurstOfSignalsJustBeforeACloseIsPassedOnWhole` failed before.
