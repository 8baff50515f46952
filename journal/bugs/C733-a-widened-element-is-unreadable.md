# C733. A number that is widened inside a collection is unreadable

**Found by** a model's test of applications' types on three real nodes, at `3cbd999b`.

**How it showed.** A `Map<String, Integer>` became a `Map<String, Long>`, and the entity could not start.

**Cause.** Only a field was read into the declared width. An element kept the box that it was written with.

**Fix.** An element is read into the declared width too, if it fits. An old version's write finds a stored key or item whatever the width of its numbers, which `GeneratedTypesTest` showed to be missing.

**Test.** `TypeArgumentsTest.anElementMayBeWidened`, which fails at `3cbd999b`.

**Cost.** None. No bytes have changed.
