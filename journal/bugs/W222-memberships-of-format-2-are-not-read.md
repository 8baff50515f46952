# W222. The chat does not read its memberships of format 2

**How it showed.** After an upgrade from `653a2c0`, a user with any room could not sign in.

**Cause.** `rooms/USER` was a set and is a map. The user's subscription failed, and nobody listened for that.

**Fix.** A user that has had no word after a second listens for the failure. It then notes each room of the set as an unwritten join, clears the set, and subscribes again. So a crash at any point loses nothing.
A sweep of all keys at the start was dropped: it cannot tell a key's type without reading it.

**Test.** `EarlyMembershipsTest`.

On three real nodes, 50 users had the right rooms after an upgrade from `653a2c0`, and could post, leave and join. So they had from `54a85b3e`.
