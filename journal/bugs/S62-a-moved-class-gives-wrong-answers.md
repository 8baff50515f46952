# S62. A class that has moved gives wrong answers

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** After a stored record had moved to another package, `contains` was false, a counter under it read 0, and a remove was acknowledged and did nothing.

**Cause.** A key's type has the simple name of the class, and an element has a hash of the full one. The search for other spellings took an element that it could not decode for one that equals nothing.

**Fix.** That search now fails, and covers enums too. `@TypeName` lets a class move. See [naming stored types](../naming-stored-types.md).

**Test.** `MovedClassesTest`, on folders that `54a85b3e` wrote.
