# W2598. Presence is late in a crowd

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** 14,400 clients sign in to a busy node within 10 s. Watchers count each new connection 20 s late, where 3 are promised. After a lost zone on thirty machines it takes about 70 s, by count.

**Cause.** `Attendance` gave way for 20 s on purpose, to shorten a recovery, and a crowd counted as lasting while the door refused any post. Where answers are slow, shared state also started only 7,500 entries a second, which is fewer than a survivor of a zone signs in.

**Fix.** Nothing waits for the crowd. A session writes its own entry, which leaves with the next beat of 200 ms, and 40,000 may start in a second. A first try allowed 20,000, and on thirty machines the fastest survivors fell 95,000 entries behind.

**Tests.** `AttendanceTest#aSessionIsPresentWhileACrowdIsStillSigningIn`, and `CrowdedWritesTest#norDoOtherWritesHoldItUpWhereAnswersAreSlow`, which now has 30,000 entries a second. On real nodes, the case `conversations/presence-in-a-crowd`: its longest wait is now under 300 ms. The benchmark's audit watches a sample of all sign-ins.

**Cost.** A recovery pays for its presence at once: about 30 µs a session, or [a quarter of a core](../what-holds-a-zone-back.md) on a survivor of a zone. Other writes may stand behind four times as many entries where answers are slow.

**The option that lost.** Watched users could go first, which would spare a recovery nine tenths of this in the benchmark. But a sign-in would have to learn whether anybody watches, which costs about what the entry does. Push and the server API ask about anybody, and in a chat where all have friends nothing is gained.
