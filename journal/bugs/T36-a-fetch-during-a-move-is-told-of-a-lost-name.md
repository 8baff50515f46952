# T36. A fetch during a move is told that the name was lost

**Found by** a full run of CI, in `ProtocolTest#aNodeThatIsToldToStopSendsItsClientsAwayAndNobodyMissesAPost`, once.

**How it showed.** A node was stopped in order. The one client that was catching up heard `live`, `gap` and `live` within half a second. It missed no post. Five more rounds of that story did not repeat it.

**Cause.** By reading: a hold turns invalid just before its topic is sealed, on another thread than the one that takes fetches. A fetch in between was answered as if the name had been lost, which suspends its relay at once.
That fits the failure, since every other wait is longer and only that client was fetching. The run did not record the gap's reason, so it is not proven to be its cause.
The mechanism was proven later, on five real nodes of which one was dead. That moment was stretched to 0.6 s, and clients kept resuming while the room's node was stopped. Without the fix a live client heard `gap` with `name_lost` and then `live`, in two runs of two.
With the fix a fetch met that moment in both runs too, and nobody heard a gap.

**Fix.** `Ownership.isLost` tells a failure from an orderly release, and the owner says `lost` only for the first.

**Test.** `OwnedTopicTest#aRelayIsToldOfALossOnlyIfTheNameWasLost` failed without the fix. It stands in for the hold. `ResourcesTest#aNameThatIsHandedOnOrUnusedIsInvalidButNotLost` and `#aNameIsLostFromTheMomentThatItsLeaseRunsOut` cover the real one, and fail if it calls every name lost. `ProtocolTest` is unchanged.
A search for other ways to a false gap in a drain found [T37](T37-the-end-of-a-grace-suspends-a-reader-that-had-caught-up.md).

**What failed on the way.** Nothing.

**Cost.** None known.
