# T3065. A relay replays messages that have long expired

**Found by** a model's reading of `RelayTail`, and then shown in the simulator.

**Cause.** A relay keeps a topic's newest messages for a crowd that catches up, and did so for as long as a reader came every 3 s. It knows nothing of the topic's limits.

**Fix.** It lets go of them after 6 s, and asks the owner again. So a reader can get a message for that long after it has expired, as one can that is slow to read its page.

**Test.** `CrowdThatCatchesUpTest#readersThatKeepComingGetNothingThatHasLongExpired`.

**Cost.** In a recovery of over 6 s, one more fetch for each topic and node in that time.
