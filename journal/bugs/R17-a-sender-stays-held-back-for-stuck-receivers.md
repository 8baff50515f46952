# R17. A sender stays held back although its receivers are stuck

**Found by** `OverloadTest`, whose flood of 10,000 stuck receivers timed out in a full run of CI. With six such floods side by side, 8 of 30 had not ended after 15 s.

**How it showed.** The sender made ten sends a second, the node stayed over its mailbox budget, and no receiver was ended.

**Cause.** A census that comes before most receivers have had their first turn blames none of them, and holds their senders back. A second later it is dropped, so that the next letter begins another.
But a letter did so only if it changed the estimate, which counts each mailbox in whole KiB. Light letters that are spread over many mailboxes, at ten a second, may not change it for an hour.

**Fix.** While senders are held back and the estimate is past the limit, any letter for a mailbox that counts begins the census that is due (`MailboxBudget.isCensusDue`).

**Test.** `HeldBackSenderTest` runs each task itself, and failed without the fix. It asserts that its last message crosses no KiB, so that it goes on doing so. With it, all of 24 floods side by side ended within 12 s.

**What failed on the way.** Nothing.

**Cost.** One more volatile read for each letter to a mailbox that counts. Speed was not measured. This fix came after [the last check](../an-earlier-last-check.md), and was covered by [the next one](../the-fourth-bug-hunt.md).
