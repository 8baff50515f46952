# D39. `get` says that a key holds nothing if its first entry is very large

**Found by** reading, and then shown in the simulator.

**How it showed.** Fourteen nodes set a register to 900 KB at once. A glimpse of its key had no entry, for which `bin/troupe get` prints "holds nothing". So it was for a counter with over 10,000 rows.

**Cause.** An entry that was read only in part is left out, since part of a counter would be a wrong number. The type was taken from the entries that were left.

**Fix.** If that is the first entry, it is shown with its type and path, and with "(too large to show)" for the value of a counter or a register.

**Test.** `ReadsTest.aGlimpseNamesAFirstEntryThatIsTooLargeToRead` and `ValuePreviewTest.aCounterThatWasReadInPartIsNamedWithoutANumber` failed without the fix. The latter is given a slice that ends within a counter.

**What failed on the way.** Nothing.

**Cost.** None. The bounds of [D29](D29-get-exhausts-the-heap.md) stay, so `get` does not show such a value.
