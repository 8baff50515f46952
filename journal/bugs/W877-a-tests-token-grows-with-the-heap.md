# W877. A test's token grows with the machine's memory

**Found by** a run of the gateway's tests on busy cores.

**How it showed.** `IdentityProviderTest` took 70 s, and a token that should have found no room was refused for want of keys.

**Cause,** by reading. To fill a budget that is a 32nd of the heap, the test made a token of hundreds of megabytes. Parsing it a second time outlasted the 3 s for which the first check waits for the provider, so the budget was free again.

**Fix.** The test sets a budget of 64 KiB. Its token takes the same share of that, and its assertions are the same.

**Test.** `IdentityProviderTest#tokensThatWaitForTheProviderAreBoundedAndLeaveRoomForKnownKeys`.

**Cost.** None.
