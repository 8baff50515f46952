# N1970. A watcher gets `NO_CONNECTION` on saturated cores

**Found by** the outside checker, in [a model's attack](../attacking-volumes-and-erasure.md) with seed 1948.

**How it showed.** Three of 350 senders ended while their sends by name waited for 2.8 to 4 s. Their remote watchers were told in time, but got `NO_CONNECTION`, though no stream had ended.

**Cause.** The stand-in of [N412](N412-a-cut-after-last-sends-makes-a-signal-late.md) fixed its deadline when the warning came, earlier by all that the stream lagged just then. With a lag of over 1.4 s it fired before the true signal was even sent. The simulator shows that. The run's own records were not kept, so that this was its cause is inferred.

**Fix.** An answered ping shows that the true signal had not been sent by then, so the process had ended at most 3.5 s before. The stand-in now also waits until 1.4 s after the last such ping.

**What stays.** If no ping of the last 1.4 s has been answered, a cut may have begun, and P2 demands the signal. The manual says so. A sender whose own timer is late now has a late true signal, where it had a timely wrong one.

**Not chosen.** To wait while anything is heard from the peer would be late by a slow link's delay.

**Test.** `OrderStoriesTest#aWarningThatCameLateHidesNoTrueReasonOnceTheStreamHasCaughtUp` failed without the fix. The tests of N412's deadline pass unchanged, as did 150 fresh seeds each of `node` (from 486690332327) and `stack` (from 695572548684).

**Still open.** What is left is a known issue, and `OrderStoriesTest#norDoesAStallThatEndsNoStream` is marked for it.

**Options for the rest,** worked out and not built. The true signal may leave 3.5 s after the end, and a stall of 1.49 s and a new connection bring it past 5 s.

| Option | Why it fails |
| --- | --- |
| Give the last sends 3 s in place of 3.5 | They would no longer outlast the lease of a holder that has just died. One fault would lose a message, where now it takes two to blur a reason |
| Put the reason into the warning | It is not known then: `NORMAL` becomes `SENDS_DROPPED` if a look-up fails later. And a last message to the watcher may be in the stalled stream, which a true reason must not overtake |
| The same, and drop what comes after the stand-in | It loses a message that now arrives late, and still says `SENDS_DROPPED` where all was delivered |
