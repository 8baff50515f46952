# W1885. A member of the room `..` cannot be removed

**Found by** a case that was modelled on reports about similar systems, on three real nodes. HTTP clients rewrite `.` and `..` in a path, even when they are percent-encoded.

**Fix.** Whatever would bring such a user or room into being is refused. Positions, leaves and removals still take those names, since stored data may have them.

**Test.** `ServerApiTest#aNameThatNoUrlCanHoldComesInNowhere`.
