# T26. A complete list lacks a subscriber whose new node stalls

**Found by** a model review of the fix of [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md), on real nodes, in one run of 11.

**How it showed.** A node was drained, and one that took its users was paused for 2.7 s. 516 lists were called complete and lacked a member.

**Cause.** The old node forgot a moved subscriber after 2 s. Only the new node could know that it was late, and that stood still, too briefly to be taken for out of reach.

**Fix.** From 2 to 6 s after a move the old node reports the subscriber as overdue. It is not counted, but the list is complete only if it is found on some node.

**Test.** `ListingInARecoveryTest#whileTheNodeThatItMovesToStalls` failed before. The story on real nodes was not run again.

**What failed on the way.** Nothing. To stand in for it for 6 s was not built, since a subscriber that has left the topic meanwhile would be listed.

**Cost.** A list of a topic is incomplete from 2 to 6 s after the move of a subscriber that does not subscribe again. A long list may need its second round for that long, and a relay stays for that long.
A node's answer has one more field on the wire.
