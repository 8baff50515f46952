# L9. A client is told `INVALID_POSITION` after two deaths

**Not fixed, and not traced.**

**How it showed.** At `b6d330cc`, one run of three of `two-deaths` failed its audit for a single `INVALID_POSITION` that no leave and join of that user explained. No delivery was lost, repeated or reordered.
The records of two runs at `fd9fed19` do not name it, so the fixes may have brought it.

**Cause.** Unknown. The fixes of [T10](T10-a-stale-feed-passes-a-limit.md) and [T14](T14-offsets-of-two-epochs-are-compared.md) changed how a position is compared with a limit, so look there first.

**Fix.** None was tried.

**Test.** None but `bin/tidewire bench workloads/two-deaths.json`, with 4 cores a node.
