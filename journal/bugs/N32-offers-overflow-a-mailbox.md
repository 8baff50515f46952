# N32. Offers overflow a mailbox, behind a send by name or by their weight

**Found by** a model review of processes and names, on real nodes, with no fault.

**How it showed.** 300 processes each sent to a name that was not cached, and then offered to a remote pid with a mailbox of 100. It died of `MAILBOX_OVERFLOW`. So did a process with a mailbox of 1 MiB that was offered 450 KB and then 700 KB.

**Cause.** Each of the crowd's offers had its credit, and then waited in its sender. The receiver's node did not see them, and granted the same room again. And an offer asked only whether there was any room, not whether it fitted.

**Fix.** An offer that waits in its sender, however briefly, [overdraws](N4-a-backlog-overflows-the-successor.md) the mailbox. A local offer that would not fit is refused.
An offer of 16 KiB or more to another node overdraws the mailbox if it is heavier than its credit, and so does one that a lobby hands over on trust.

**Test.** `OffersDoNotOverflowTest#ifEachOfACrowdHasJustSentToANameThatIsNotCached` and `#ifAHeavyOneFollowsAnother`. Both failed without the fix. The review's runs now end with no death.

**What failed on the way.** No test shows the case of offers that all wait for under 10 ms. Three tries in the simulator did not overflow the mailbox that way.

**Cost.** A small frame for each such offer. A mailbox can be past its limit by one offer for each of the waiting senders.
