# S61. A counter wraps

**Found by** a check of `54a85b3e` from outside.

**How it showed.** Adding 1 to 2^63 - 1 was acknowledged, and read as -2^63.

**Cause.** A share's total, its difference from a baseline and the sum of the shares were all added up in a `long`.

**Fix.** No add can be refused for this, since two nodes may each add half beyond a cut. So the sum is exact, and a read fails while no `long` holds it.
A share goes on only while its totals stay within half the range, and otherwise the next one begins. So neither a total nor a difference wraps, and rows keep their format.
To stop at the largest `long` would have been a wrong number too.

**Test.** `LargeCountersTest`.

**Left.** A share that an earlier build has wrapped keeps the value that it had there.
