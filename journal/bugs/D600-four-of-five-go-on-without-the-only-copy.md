# D600. After a power cut, four of five go on without the only copy of a write

**Found by** a model's test of lost disks on real nodes, at `3cbd999b`.

**How it showed.** All five nodes crashed. Two disks were rolled back or emptied, and a sound node started late. Up to 60 of 60 acknowledged saves and posts were gone for good, their positions were given again, and `status` said that all was well.

**Cause.** Three rules went on without a node after 10 s: `Quorum` for the view, `CatchUp` for shared state and `Merge` for the log. Each counted the late node as a lost disk, and took every disk for whole that was not known to be old.

**Fix.** [The three rules are gone](../no-quorum-shrinks-by-itself.md). Only `down` excuses a node, and the wait names that command. A restart without a declared voter also outbids the saved ballots, which only the timed restart did.

**Test.** `SavedStoriesTest#afterAPowerCutFourSeatsWaitForTheFifthWhichMayHaveTheOnlyCopy`, `PowerCutTest#fourOfFiveSeatsAnswerNoReadWhileTheOnlyCopyMayBeOnTheFifth`, and `MembershipStoriesTest#aRestartOfTheClusterWaitsForEveryVoterOrForAnOperator` and `#aRestartWithoutOneVoterOutbidsWhatThatVoterMayHave`. All four failed before.

**Cost.** A machine that does not survive a power cut keeps the cluster waiting until an operator replaces it or gives it up.

**Still open.** That cost is a known issue, and `SavedStoriesTest#afterAPowerCutANodeThatStaysDeadStopsNobody` is marked for it.

No rule can lift it without a possible loss. The four see the same whether the fifth is dead, or late with the only copy while two of them were rolled back. After a mere crash of the processes, [the marks](../a-machine-vouches-for-its-disk.md) tell those apart for the logs, but a power cut takes them.
