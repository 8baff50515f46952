# S920. An entity's fence takes the other value of a shared place

**Found by** a model's test of the fix of [C731](C731-a-zero-in-an-element-is-read-as-a-default-argument.md) on three real nodes. That fix caused it.

**How it showed.** A key gained a `Collection`, so the old `K(a, [])` was stored at the place of the new `K(a, null)`. An entity wrote the new one, and removed or set the old one.
All writes were acknowledged, and the new one was gone.

**Cause.** A place went without a fence only if the write had seen the other value's row there. It missed that row in three ways:

- The two values have different turns, so their writes overlap. One row got its dot after the other write had read the notes, and reached the homes after it had observed them.
- A `set` also fences the place of this node's last `set`, which it may not have observed.
- A `set` with no home in reach makes no search, and took each row at its place for its own.

Reading the code gave a fourth fault. A `set` saw the other value's row, which was removed before the search. It took that row for its own, and was stored under the other key.

**Fix.** A place that may be shared, to judge by its bytes, gets a fence only if a home was observed there and nothing was written there meanwhile (`Trail`). Otherwise rows go by their dots and the notes.
Without a home, a `set` leaves the rows at such a place that omit other fields than its own. The search also judges the rows that the write has seen.

**Options that lost.** With no fence on any such place, no note there would replace an earlier one. With one home down, a busy entity would fill its notes, even if its key had never changed.
To give all writes of such a collection one turn would put them in one line, where they run out of time.

**Test.** Four tests of `SharedPlacesTest`, marked with this id. Each fails without the fix.

**Cost.** One small object for each key that is being written and each noted write. While no home is in reach, each `set` at such a place keeps a note, up to the entity's bound of 1 MiB. Speed was not measured.
