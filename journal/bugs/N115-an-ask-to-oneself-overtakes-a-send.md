# N115. An entity's ask by its own name overtakes its earlier send

**Found by** the simulator, in 10 of 720 seeds, before [tries](../addressing.md) were released.

**How it showed.** After its last try, a room sent to its own name and then asked it. The send went to the successor, and the request to the room itself, which handled it first.

**Cause.** A holder's call by its own name was bound to itself, so that a blocking one is refused at once. That also bound those that do not block.

**Fix.** Only a blocking call looks whether it is to itself. An ask goes the way of any message by that name. After a last try it so times out, which is the guide's limit on work that needs messages by name.

**Test.** `TriesTest#anAskByItsOwnNameDoesNotOvertakeItsSendThatGoesToTheSuccessor`.
