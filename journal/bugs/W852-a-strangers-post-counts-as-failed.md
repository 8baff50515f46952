# W852. The audit counts a stranger's post as failed when its client moves

**Found by** `RollingRestartTest`, which once counted one failed post.

**How it showed.** The post had no answer in the ledger. Its author had left the room 33 s before.

**Cause.** While one of a user's homes restarts, a stranger's post is refused as `unavailable`, and the client tries it for 10 s. The audit knows such posts by that refusal. But this client's node was drained just as the 10 s ended, and a client that moves takes its open posts along without their answers.

**Fix.** A post has not failed if its author was surely outside the room for all of its time. The first fix skipped such a post altogether. A review found that looser, so an event must explain the lack of an answer again.

**Test.** `MembershipCheckTest#aPostWithoutAnAnswerHasFailedUnlessItsAuthorHadSurelyLeft`. After a leave that was refused or unconfirmed, the post still counts.

**Cost.** None. A post that could have been accepted counts as before.
