# N48. When a crowd ends at once, early fetches make its last words too late

**Found by** a model review of the narrowing of [N2](N2-a-normal-end-is-reported-as-no-connection.md), on real nodes with no fault.

**How it showed.** 40,000 sessions each sent a goodbye to a room that monitored them and whose name was not cached, and all stopped at once. About 30,000 rooms got `NO_CONNECTION`, and then the goodbye. With the first fetch after 2 s, as it had been, none did.

**Cause.** Each signal that was held back fetched after 250 ms, and again every 250 ms. These fetches took the streams and workers from the look-ups, which alone needed 1 to 2 s.

**Fix.** At most 32 of the signals that a node holds back fetch early (`EarlyFetchers`). The others wait for 2 s, as all did before.

**Test.** `LastWordsTest#aCrowdLeavesTheFirstTwoSecondsToTheLookUps` counts the fetches, and failed without the fix. On real nodes all of 40,000 and of 60,000 rooms now get the goodbye and then the true reason, and the goodbyes take 1.6 s. That is one run of each.

**What failed on the way.** The first cure limited the rate of early fetches, and so still woke each signal after 250 ms. In one run of 60,000 the goodbyes took 4.6 s, and two rooms got the wrong reason.

**Cost.** In a crowd, one stall of the link can again defeat the fetch. And a crowd whose messages take over 4 s anyway is still told `NO_CONNECTION`. Both belong to what is left of [N2](N2-a-normal-end-is-reported-as-no-connection.md).
