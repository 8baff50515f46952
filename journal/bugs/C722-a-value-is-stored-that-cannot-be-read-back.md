# C722. A value is stored that cannot be read back

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Map<String, SortedSet<Integer>>` was saved and acknowledged, and could never be read. A record whose constructor changes its argument each time came back as another value.

**Cause.** Nothing checked that the reader accepts what the writer writes. Reading runs the application's own code, so no rule about types can.

**Fix.** A save, a reminder, the value of a register or of presence, and a durable message are decoded and compared before they are stored (`ReadBack`). That is skipped for a value with no collection and no code of the application, such as a post of the chat. Stored values that declare a special collection are read into one (`SpecialCollections`).

**Test.** `StoredValuesTest`, whose tests fail at `3cbd999b`. `GeneratedTypesTest` showed that the first fix had missed the durable topics to which anybody may publish.

**Cost.** One decode and one `equals` for each such write. Speed was not measured. To refuse the type at registration lost, since its stored values would then stay out of reach. A sorted collection is read in its natural order, as its comparator was never stored.
