# R2096. A slow census counts shared mail in full

**Found by** `SharedMessagesTest#aBroadcastOfTenTimesTheBudgetEndsNobody`, in one run of the suite on a busy machine. It saw 2.4 MB in the mailboxes, where it allows 2.1. No process ended.

**Cause.** Mail that comes during a census counted in full, although 5,000 forwarders were passing on one payload. Senders that must help with the counting block, and other workers take their places. So while the counting thread lacks a core, that figure grows, and it stays until the next census. That this happened in that run is inferred.

**Fix.** A census that ends nobody then weighs that mail too, for at most one slice.

**Test.** The same, unchanged. With a stall of 120 ms added to the census for one run, it saw 10 MB without the fix, and passed with it. No test in the suite forces that stall.
