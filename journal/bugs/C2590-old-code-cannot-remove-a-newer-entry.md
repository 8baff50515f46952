# C2590. After a rollback, an entry with a newer field cannot be removed

**Found by** a model that tried the product as a new user.

**How it shows.** A new version adds a field to a record in a saved map, stores an entry, and is rolled back. A reminder removes that entry. The save throws, and the entity crashes again and again. `overwrite` gets past it, but drops all other new fields too.

**Cause.** `UnknownParts` refuses a value that has no certain place for each unknown field, although a removed key leaves no doubt.

**Fix.** An entry whose key has gone from its map takes its unknown fields with it (`RemovedEntries`). To drop them at every missing key would lose them in silence when old code moves a value to another key or field. So the write is still refused if, the removals aside, the new value has more records of that type than the stored one, or one more that equals the removed one.

**Test.** `RemovedEntriesTest`, and the case `versions/rollback-blocks-removal`.

**Cost.** Old code that removes one such entry and adds another must save twice. An element of a list or set has no key, so its removal cannot be told from its change, and is refused as before.
