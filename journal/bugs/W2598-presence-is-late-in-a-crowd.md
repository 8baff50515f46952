# W2598. Presence is late in a crowd

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** 14,400 clients sign in to a busy node within 10 s. Watchers count each new connection 20 s late, where 3 are promised. After a lost zone on thirty machines it takes about 70 s, by count.

**Cause.** `Attendance` gives way for 20 s on purpose, to shorten a recovery. A crowd counts as lasting while the door refuses any post.

**Why it is open.** No fix has been tried. One is to end the wait with the sign-ins, and to write watched users first.

**Test.** `OpenBugsTest#presenceIsOnTimeInACrowd` is marked. It runs the case `open/presence-in-a-crowd` on real nodes.
