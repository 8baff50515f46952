# S896. A retired node's longer retention can stay in force

**Open.** Expired messages are kept and can be read. None is lost.

**Found by** a model's test of the fix of [S830](S830-an-absent-nodes-retention-can-still-be-forgotten.md), on real nodes. That fix caused it, and stays because S830 deleted history.

**How it showed.** One node of five asked for a day, and the others for 10 s. Posts were still read 75 s after either of these, while `status` exited with 0.

- The node died and was removed. 15 s later, `down` refused it as no member.
- The node was drained while another was stopped.

**Cause.** `AgreedLimits` learns of a drain or a `down` only from the views of that moment. A node that misses them takes the departure for silence, keeps the limit and passes it on. And the membership can forget a removed node within seconds, after which `Declarations` refuses its name.

**Fix.** None has been tried. It needs a lasting, agreed record of retired nodes, to which `down` can add a former member. To take a missed departure for a drain would bring S830 back.

**Workaround.** Lower the limit on all nodes, by however little. The log says so.

**Test.** `RetentionStoriesTest#theAgeOfARemovedNodeEndsByALateDown` and `#theAgeOfADrainedNodeEndsThoughAMemberMissedTheDrain`, marked as known.
