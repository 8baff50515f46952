# D783. The admin port takes thousands of short headers from each stranger

**Found by** a model's reading of the ports' limits, at `3cbd999b`.

**How it showed.** A request with any number of headers was served, within 32 KiB. Each takes some 150 bytes of heap, so 512 unfinished requests could hold hundreds of MB. No heap was filled that way.

**Cause.** Only the chat's ports limited the number.

**Fix.** All use `FewHeaders`, and the number of strangers is tied to the heap.

**Test.** `EndpointTest`, which fails without the fix.

**Cost, and options that lost.** A request with over 200 headers gets 431.
