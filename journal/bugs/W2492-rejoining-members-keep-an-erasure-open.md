# W2492. Members who join again keep a room's erasure open

**Found by** a model's test with 50 real clients that join again when they are told `left`. After 90 s the erasure still answered 202, and had removed each about a hundred times.

**Cause.** It went on until the room's list was empty.

**Fix.** It pages through the list before its drain and after it, and removes each member once. Who joins again has used the name anew.

**Test.** `OnItsWayTest`.

**Cost.** The run keeps the names of the room's members.
