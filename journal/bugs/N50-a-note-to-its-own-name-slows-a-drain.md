# N50. A last message to the process's own name holds up a drain

**Found by** a model review of the fix of [N44](N44-a-successor-overtakes-a-message-for-a-moving-receiver.md), on real nodes with no fault.

**How it showed.** Each of 2,500 kept processes left a note for its successor as it stopped. Their drain took 20.6 s, and had taken 1.7 s before that fix. With 12,000, a node that was told to stop gave up its drain after a minute. No note was lost.

**Cause.** A successor waits up to 2 s for the receivers of the last sends to start. Here that receiver was the successor itself. Each such wait kept one of the 256 moves that a node makes at once.

**Fix.** `LastSends` never waits for the dead process's own name.

**Test.** `MovingTogetherTest#aNoteToItsOwnNameDoesNotHoldUpAMove`, which failed without the fix. On real nodes the drain of 2,500 now takes 1.0 s.

**What failed on the way.** Nothing.

**Cost.** None. Two processes that move at once and have last words for each other still wait their 2 s, which is part of what is left of N44. A drain of 1,250 such pairs took 12.5 s.
