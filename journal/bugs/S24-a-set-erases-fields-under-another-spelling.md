# S24. An old version's `set` erases the new fields of a value whose key has changed too

**Found by** a model review of shared state, on real nodes.

**How it showed.** Version 2 added a field to a map's key and one to its value, and set an entry. Version 1 read it, changed the title and called `set`. The value's new field was empty afterwards.

**Cause.** The `set` copied unknown fields only from its own [spelling](S11-changed-records-as-elements-and-keys.md) of the key, where there was no row. The other spelling was then removed unread.

**Fix.** That of [S23](S23-sets-of-two-versions-remove-each-other.md): all spellings are observed before the write, and the unknown fields are copied from all of them. The entry [stays where it was](S31-an-entry-that-moves-is-read-as-empty.md).

**Test.** `ChangedKeysTest#aSetKeepsTheUnknownFieldsOfAValueUnderAnotherSpelling`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** That of S23. And such a `set` is refused with `UNKNOWN_PARTS` if the values under several spellings differ in those fields.
