# D61. After a power cut, one more restart among four of five leaves shared state unreadable

**Found by** a separate model review of [that rule](../four-of-five-after-a-power-cut.md), in the simulator, before any release had it.

**How it showed.** One of the four was killed and started again just after the first view. A minute later none of 40 keys could be read, until the fifth was back.

**Cause.** The rule demanded that one view had admitted all four.

**Fix.** One of them may have been admitted later.

**Later.** If two restarted again, shards still waited. The rule has [gone](D600-four-of-five-go-on-without-the-only-copy.md): four wait for the fifth or for `down`, and after `down` any number may restart.

**Test.** `PowerCutTest#soTheyDoIfTwoRestartAgainBeforeTheyHaveCaughtUp`.
