# R3152. A survivor lapses for a few tasks, while recovery has half of its time

**Found by** a model's runs of `dense-death` [beside a neighbour](../the-gate-beside-a-neighbour.md#why-a-survivor-lapses). It is a part of [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**How it showed.** In four runs of five a survivor lapsed about 5 s after the kill, and gave up to 1.3 million subscriptions a `TIMEOUT`.

**Cause.** It has 1.25 s for about 190,000 signals. For the first half second of those, only half of the workers took them, for half of their time, since signals became overdue by the length of their wave and not by their age. Afterwards recovery got half of the time, while a few processes with such a signal still stood among the arrivals.

**Fix.** The thread that looks at the backlog tells the scheduler when any work is 2.5 s old. Signals are then overdue at once, and recovery gets only idle time. That lasts for 1.5 s at most, and comes once in 6 s.

**Test.** `DeferredTasksTest#whileWorkIsNearlyLateSignalsAreOverdueAndRecoveryGetsOnlyIdleTime`.

**Cost.** Beside a peer whose mail is always seconds old, a full node's recovery loses a quarter of its share.
