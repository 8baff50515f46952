# T1138. An unused topic in memory forgets its epoch (open)

**Found by** a model's test of the chat with `--keep-posts 0`, on real nodes. `3cbd999b` has it too.

**How it showed.** With no fault, 6 of 6 clients that had read everything came back after minutes and got a lost `gap`. Nothing was lost. Durable topics do not have it.

**Cause.** A topic in memory with no entity, no subscriber and no retained message is released, and its epoch and last offset go with it.

**Fix.** None, and none was tried. To keep them takes memory for every topic that ever existed, or a write to disk for each release, which a topic in memory is meant to do without. A bounded table of ended topics does not suffice by itself: the next owner may be another node, and must be sure that no epoch lay between. Only the seats' signatures prove that, and they go with the name. So the names would have to stay too, which moves the limit from minutes to hours and closes nothing.

**Test.** `PlannedEventsTest#aReaderThatHasMissedNothingGetsNoGapAfterAPassivation`, marked. On real nodes, the case `clients/quiet-room-gives-a-gap`.

**Cost.** None.
