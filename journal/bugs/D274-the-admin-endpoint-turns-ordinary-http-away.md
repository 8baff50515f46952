# D274. The admin endpoint turns ordinary HTTP away

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** `HEAD /ready` got 405, `bearer` in small letters 401, and 8 KB of cookies 400.

**Cause.** Exact comparisons, and Netty's default limits.

**Fix.** All three are served. A request past a limit gets 414 or 431, with the limit.

**Test.** `EndpointTest`.
