# N954. A stall of the next owner loses messages during a move

**Found by** a model's test of the core on real nodes. `3cbd999b` has it too.

**How it showed.** While entities moved, one node at a time was paused for 1.3 s. Of 6,155 messages sent by name, 46 were lost, although no stream ended.

**Cause.** The old node calls a hand-over off after a second of silence. The next owner still read the request when it woke, made a successor, and gave its pid to senders. It then heard the refusal, and the successor died with its mail.

**Fix.** The next owner offers its successor only after a further round trip has shown that the old node took it up.

**Test.** `MovingThroughStallsTest`, which lost messages with each of its seeds.

**Cost.** A sender may wait one more round trip during a move.
