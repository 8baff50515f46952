# S726. An old version's write to one entry erases another

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** Two keys of a shared map differed only in a new field. An old `set` was acknowledged, and left one entry.

**Cause.** A `set` or remove took away every [spelling](S11-changed-records-as-elements-and-keys.md) of its key.

**Fix.** It is refused with `UNKNOWN_PARTS` if the spellings that have rows differ in unknown fields. `overwrite` still replaces them all.

**Test.** `SparedValuesTest.aKeyThatStandsForTwoEntriesIsNeitherSetNorRemoved`, which fails at `3cbd999b`.

**Cost.** A field that was removed looks like a new one, so it must be [declared](C732-saves-throw-after-a-field-is-removed.md). Old code is also refused where the new constructor would make the two keys equal, since it cannot know that. Two older tests, of versions that write at once, declare the field and allow no refusal. Without the declaration, old code is refused in 1 of their 5 sets and 9 of their 10 removals; two more tests demand that some get through.
