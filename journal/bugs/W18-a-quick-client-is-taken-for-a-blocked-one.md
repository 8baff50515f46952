# W18. A quick client that catches up is taken for one that blocks

**Found by.** The work on the fix of W16, in the tests. The fix of [L2](L2-a-user-that-catches-up-overflows-its-sessions.md) caused it.

**How it showed.** `BacklogOfAUserTest#orForTwelve` failed in 3 runs of 5 with `MAILBOX_OVERFLOW`.

**Cause.** `Blockages` looked once whether the session was inside a call of its client. A session that catches up nearly always is, however quick the client. It was then sent its whole backlog at once.

**Fix.** The session counts its calls. A client is blamed only if five looks within a second all find the session inside a call, and it has made at most 100 meanwhile.

**Test.** `BlockagesTest`, which failed with a single look. `BacklogOfAUserTest` is unchanged.

**What failed on the way.** Nothing.

**Cost.** A client that blocks is found out one second later. One that takes over 100 calls a second stays paced, up to the 100,000 that are held back for a session.
A replayed post takes two calls, so that is 50 of those a second, or 100 live ones.
