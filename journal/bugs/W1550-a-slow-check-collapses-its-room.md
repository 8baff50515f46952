# W1550. A check of 200 ms collapses its room

**Found by** a trial as a new user: twenty members made three posts each, and `mayPost` took 200 ms. The 60 posts took 284 checks and 58 seconds, and clients gave up 40 of them.

**Cause.** The hook ran inside the room, one post at a time. Once the queue was 3 seconds long, every post was tried again, and each retry was checked before the room looked at its key.

**Fix.** The room first asks whether a ticket is a retry. Checks run side by side and are shared by key, and only an author's own posts wait for each other. See [conversations](../conversations.md).

**Test.** `ModerationTest`, which fails with the hook put back into the room, and `verify/cases/run . conversations/moderation`.

**Cost.** Hooks that have `mayPost` start a process for each post. Hooks without a check cost nothing.
