# Checking every delivery without slowing it

The benchmark must say of each delivery whether it was owed, made once, in order and unchanged, from what sessions saw. It
runs inside the thing that it measures: at the aim of 3 million messages a second a node, 2 million are deliveries, and its
memory counts against 600 bytes a process.

## Options

Only the last was built. The figures for the others are arithmetic.

| | why not |
| --- | --- |
| Count, as the peers do | A drop and a double cancel out. Churn and faults make the expected count unknowable |
| Log each delivery | 2 million × 20 bytes a second a node |
| Let each node recompute the traffic from the seed, and keep a count and a digest for each session and room | Whether a post was owed depends on the *next* 5 s, so a digest cannot leave out the optional ones near a crash. Refused posts would have to be sent round as well |
| **Rooms number their posts; a session keeps the first and last number; posters log what they were told** | |

A session compares each number with the one before, which finds every drop, double and swap in the middle. The two ends are
found afterwards, from a ledger with one entry for each post and one for each unbroken stretch. That trusts the room to count,
so the audit also demands that each number that sessions saw belongs to exactly one post. A post's tag carries a hash of its
text; a `String` keeps its hash, so a node reads each text once.

## What a plain version of this would have missed

- A session that never hears of a room has no stretch, and is owed nothing. So the sessions in each room at the end are set
  against the world and the acknowledged joins and leaves. A join is put in the ledger before it is asked for, or a killed
  node's last one would look like corruption.
- A slow session handles its own `Close` minutes late. What it is owed ends when the client asked, not when the session got to it.
- A post that waits behind a slow session's mailbox could be accepted 20 s after it was due, when healthy sessions that were
  owed it have gone. That changed the service: a session refuses a post that has waited a second.
- Two posts of one node are often due in the same microsecond, so the tag alone does not name a post.

## The service follows shared state instead of reading it

A restarted user first read its rooms once. But a join can be acknowledged on one side of a cut in the seconds before the
user's name is lost there; the user then starts on the other side, reads a set without that room, and never learns better.
So each user subscribes to its set, and a join is only a write. It costs a subscription for each user. This was found by
reasoning; the version that reads once was never run.
