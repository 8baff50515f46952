# L440. Posts are refused throughout a recovery, and for seconds after it

**Found by** the audits of `dense-death` and `zone-loss`: posts were refused more than 10 s after the death, and tens of thousands failed.

**Cause.** [L211](L211-the-door-refuses-bystanders-in-a-recovery.md) spared only a trickle. At a high rate, one stall of 200 ms has a crowd behind it, so it closed the door. The door then aimed at a wait of 15 ms, which no refusal can reach while a recovery takes whatever posts leave. Meanwhile `retry_after_ms` grew, until clients gave up.

**Fix.** Up to twice the rate of the last calm is usual, and is refused only for a long wait. [The journal](../refusing-at-the-door.md#usual-traffic) has the options and the figures.

**Tests.** `AdmissionWindowTest#usualTrafficIsNotRefusedWhileOtherWorkKeepsItWaiting` and `#andSheddingThatHasBegunEndsMeanwhileAlthoughRetriesGoOn`.

**Cost.** An overload of less than twice the calm rate is held at a wait of 125 ms, and not 15.
