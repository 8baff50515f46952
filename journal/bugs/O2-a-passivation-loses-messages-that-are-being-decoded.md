# O2. A passivation loses messages that a worker is still decoding

**Found by** the outside checker, at `fd9fed19`.

The check from outside lost 4 of 634 messages with a slow constructor, in runs with only planned events. That is taken for [C1](C1-a-move-loses-messages-that-are-being-decoded.md), which has the cause, the fix and the tests.
It was not traced by itself. `MovingWhileDecodingTest.aPassivationLosesNoMessageThatWasSlowToDecode` shows the same loss.
