# S414. After a crash of all nodes and a lost disk, no list of members is complete until `down`

**Found by** the outside checker of the chat, in [both runs](../checking-forwarders-and-detours.md#the-runs) that had this fault: seeds 51307 and 51310.

**How it showed.** All five nodes were killed, and one came back with an empty disk. For the rest of the run, up to 150 s, no list was `complete` on any node, and strangers got `unavailable` in place of `not_in_room`. No post or membership was lost.
It shows with one client and no other fault too. `status` lists no problem, but its warning names the lost start and `down`. Four seconds after that command the list was complete.

**Cause.** [`readAgreed`](../../docs/state.md) is never `byAllHomes` while crashed nodes and listed disks are three together. That is older, documented and safe. But lists of members now rest on it, where they used to become complete by themselves.
By reading, users' notes cannot go meanwhile either, so each user that changes a room keeps running.

**Wrong guess.** That it took three lost disks, as in the first run.

**Open.** The checker's rule was not changed.

**Test.** None is marked.
