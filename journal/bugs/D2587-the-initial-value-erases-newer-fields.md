# D2587. Committing a record's initial value erases a newer version's fields

**Found by** a model's test of the library on real nodes.

**How it shows.** A new version has committed `Account(5, "gold")` to a `RecordStore`. The old one, which knows only the credits, commits `Account(0)`. That equals its initial value, so the record is deleted, and the plan is gone.

**Cause.** `RecordKind` keeps unknown fields only if the value that it found was the initial one too.

**Why it is open.** No fix has been tried. One is to delete only if nothing was carried over. Deleting then needs a method of its own.

**Test.** `OpenBugsTest#aCommitOfTheInitialValueKeepsANewerVersionsFields` is marked. It runs the case `open/initial-value-erases-new-fields` on real nodes.
