# S11. After a record has changed, elements cannot be removed and map entries split in two

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** After an `int` was widened to a `long`, or a field was removed, the remove of an element that had just been read was acknowledged, and it stayed. A counter with 100 got 5 more, and its map read 100.

**Cause.** An element or a map's key is known by its bytes. A field was written with the kind of its declared width, and a value that has lost a field encodes without it. So one value had several *spellings*, each at a place of its own.

**Fix.** Widening changes no bytes any more: every field that is a whole number has the one kind `WHOLE`. For all other changes, `Spellings` finds the other places of a value by decoding and encoding each element of its collection, [once on each node](S30-each-call-under-a-record-reads-the-whole-collection.md). That is done only for values that may hold a record.

- A [remove](S32-a-remove-in-onstop-ends-unknown.md), a reset and a [`set`](S23-sets-of-two-versions-remove-each-other.md) take the other spellings away in their own delta. A `set` does without if no home answers.
- `contains`, the read of a map, and the reads of one of its entries merge all spellings. So does a subscription to a set or map (`Children`).
- A page, and a subscription to one entry, fail with an explanation where they would be wrong. For such subscriptions a node follows the whole map (`Lookouts`), so they also end when another spelling comes later.
- Each answer comes from a search that began after the call. Calls that come during one share the next. If a search outlasts a write, that is refused, and a retry waits for the same search.

**Test.** `ChangedKeysTest`, `ChangedElementsTest` on a real node, and `ChangedTypesTest#aNumberHasTheSameBytesInAFieldOfAnyWidth`.
`whatAnotherVersionHasJustAddedToALargeSetCanBeRemoved` and `aSubscriberOfOneEntryIsToldOfWhatAnotherVersionWritesThereLater` were expected to fail until the second fix, and `removesThatAreMadeAtOnceFindWhatWasAddedJustBefore` was seen to fail without it. A pass that outlasts a write has no test.

**What failed on the way.** To look only when a remove has found nothing misses an element that is there in both spellings. No index by value is possible, since the homes neither decode nor know what a later version will drop.
The first fix used what it had found in a large collection again for 1 ms a row, and so missed what the other version had added since. It also checked a subscription to one entry only at its start.

**Cost.** Format and protocol: the new kind, which earlier builds cannot read; their bytes are still read. S30 has the cost of the search. A subscriber keeps an entry for each element, and a node with a subscriber of one entry holds the whole map. An old version's remove or `set` now also takes away what differs only in a field that it does not know.

**Review.** By reading, nothing was found in the first fix beyond those two cases. The original tests are as strict as they were. Elements and keys are now written in the brief form of [C8](C8-a-changed-type-gives-a-wrong-value.md), which has the same bytes.
