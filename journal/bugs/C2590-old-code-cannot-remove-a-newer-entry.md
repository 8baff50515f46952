# C2590. After a rollback, an entry with a newer field cannot be removed

**Found by** a model that tried the product as a new user.

**How it shows.** A new version adds a field to a record in a saved map, stores an entry, and is rolled back. A reminder removes that entry. The save throws, and the entity crashes again and again. `overwrite` gets past it, but drops all other new fields too.

**Cause.** `UnknownParts` refuses a value that has no certain place for each unknown field, although a removed key leaves no doubt.

**Why it is open.** No fix has been tried. One is to let a map's entry take its unknown fields with it.

**Test.** `OpenBugsTest#oldCodeCanRemoveAnEntryThatNewCodeHasStored` is marked. It runs the case `open/rollback-blocks-removal` on real nodes.
