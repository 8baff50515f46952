# W1853. A `DELETE` ignores part of its request

**Found by** reading.

**Cause.** Of `?author=a&author=b` only the last counted. No `DELETE` read its body, so `{"author":"a"}` erased all of a room's posts. Several operations ignored their query and `If-Match`.

**Fix.** A repeated parameter and a `DELETE` with a body get 400. So does a parameter that a destructive operation does not know, and a condition on one that takes none.

**Test.** `LateErasureTest#noPartOfADestructiveRequestIsIgnored`.
