# S896. A retired node's longer retention can stay in force

**Found by** a model's test of the fix of [S830](S830-an-absent-nodes-retention-can-still-be-forgotten.md), on real nodes. Its first fix caused this. Expired messages could be read, and none was lost.

**How it showed.** One node of five asked for a day, and the others for 10 s. Posts were still read 75 s after either of these, while `status` exited with 0.

- The node died and was removed. 15 s later, `down` refused it as no member.
- The node was drained while another was stopped.

**Cause.** Each node learnt of a drain or a `down` only from the views of that moment. One that missed them took the departure for silence, kept the limit and passed it on. And the membership can forget a removed node within seconds, after which `Declarations` refused its name.

**Fix.** S830's second fix: the limits are in the view, and the view that completes a drain or a `down` ends them. `down` takes any name that still has a limit.

**Test.** `RetentionStoriesTest#theAgeOfARemovedNodeEndsByALateDown` and `#theAgeOfADrainedNodeEndsThoughAMemberMissedTheDrain` failed before.

**Cost.** As there.
