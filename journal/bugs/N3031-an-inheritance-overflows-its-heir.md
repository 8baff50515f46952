# N3031. Inherited mail overflows its successor, or a bystander

**Found by** a model's attempt to break [inherited mail](../inherited-mail.md) on real nodes. 0.1.0 does not have it.

**How it showed.** A hung entity with 120 MB of mail was moved, and 60 MB more were offered to its successor. That died with `MAILBOX_OVERFLOW`, and none of 625 jobs was done. When six such entities moved to one node, a seventh that ran there died, although all had been fed by `offer` alone.

**Cause.** Inherited mail was paced by the stream, and asked for no room: neither in the successor's mailbox, nor in the budget of its node.

**Fix.** It comes on top of the successor's limit (`Overdrafts.inherit`). And the next node first sets room aside for all of it (`MakeRoom`), so inheritances take turns. Asking slice by slice would let each have a part, and none start. If there is no room for 30 s, or for 3 s while either node closes, the oldest messages that fit are passed on. The loss of the rest is logged, and the run's `UNFINISHED` or `KILLED` has signalled it.

**Test.** `InheritedMailTest#anInheritanceDoesNotOverflowItsSuccessor` and `#inheritancesTakeTurnsAtTheRoomOfTheirNode`. On real nodes they are `moves/an-inheritance-overflows-its-successor` and `moves/inherited-offers-overflow`.

**Cost.** One more round trip for each inheritance, and the wait for room.
