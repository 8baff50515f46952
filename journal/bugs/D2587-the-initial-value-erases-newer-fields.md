# D2587. Committing a record's initial value erases a newer version's fields

**Found by** a model's test of the library on real nodes.

**How it shows.** A new version has committed `Account(5, "gold")` to a `RecordStore`. The old one, which knows only the credits, commits `Account(0)`. That equals its initial value, so the record is deleted, and the plan is gone.

**Cause.** `RecordKind` keeps unknown fields only if the value that it found was the initial one too.

**Fix.** A commit of the initial value carries unknown fields over like any other, and deletes the record only if there were none. `RecordPromise#delete` erases all, as `Saved#clear` does. The chat's erasure of read marks uses that.

**Test.** `RecordVersionsTest`, and the case `saves/initial-value-erases-new-fields`.

**Cost.** A program that commits the initial value in order to delete must call `delete` to be rid of another version's fields too.
