# S42. A new enum constant in one element or key makes the whole collection unreadable to an older version

**Found by** a model review of the codec, by reading.

**How it showed.** In the simulator, version 2 added an element with a new constant to a shared set. On version 1 every read and page of that set then failed with `DecodeException`, and its subscriptions ended. So did those of a map with such a key, or with such a set in one entry.

**Cause.** Only a register's value and presence were read without their unknown constants. Elements and keys were decoded strictly.

**Fix.** A version reads a collection without the rows under such an element or key, as if they had not been written (`Location.shown`). A page reads on until it has an item. The rows stay for the version that knows them.
A constant in a field that the reader lacks hides nothing.

**Test.** `NewConstantsTest`. Its tests were seen to fail without the fix.

**What failed on the way.** Nothing that was built. To read the field as null, as in a register's value, would make elements equal that the version cannot remove, and give constructors a null.

**Cost.** An older version is not told that it sees only part of a collection, and its `clear` also takes what it does not see. Each read looks through the bytes of its elements and keys once more, and parses those that may hold a constant. Speed was not measured.
