# S414. After a crash of all nodes and lost disks, no list of members is complete again

**Found by** the outside checker of the chat, with [seed 51307](../checking-forwarders-and-detours.md#the-runs).

**How it showed.** Two nodes came back with empty disks. Four seconds after `status` was well again, all five were killed, and a third lost its disk. For the remaining 150 s, of which 65 were calm, no list was `complete` on any node,
and strangers got `unavailable` in place of `not_in_room`. `status` listed no problem. No post or membership was lost.

**Cause**, by reading. [`readAgreed`](../../docs/state.md) is never `byAllHomes` while crashed nodes and listed disks are three together, until those are given up with `down`. That is older, and safe.
But lists of members now rest on it, and nothing among the problems in `status` tells an operator to act. Users' notes then cannot go either.

**Open.** `status` should list those starts as a problem. That `down` ends it was not tried here.

**Test.** None is marked.
