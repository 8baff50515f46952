# T680. Two handlers that publish 300 KB wait for each other

**Found by** a model's test of T665's fix, on real nodes.

**How it showed.** An entity published 300 KB and called another on its node, which did the same. Both hung until the call timed out. Twelve independent ones ran in turn.

**Cause.** Beyond 256 KiB a handler took its whole allowance, which is all that a node of 2 GiB has. The others waited without a limit.

**Fix.** Handlers first take only what they stage, from a 128th of the heap, up to 16 MiB. Only when that is used up does one wait for a whole allowance. Each second in which nobody got one, one waiter gets it anyway. A timeout for each waiter lost: all would get in together.

**Test.** `HandlerWritesTest#largeOnesMayWaitForEachOther`.

**Cost.** Large handlers that do not return can exceed the budget, by one handler a second.
