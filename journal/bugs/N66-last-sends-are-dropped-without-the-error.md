# N66. A node that ends with last sends does not log its error

**Found by** the writer of a test of [N52](N52-a-stop-drops-last-sends-for-a-half-full-node.md), on three real nodes in one JVM.

**How it showed.** With the hand-over to a third node taken out, a closing node dropped 219 of 300 rows. The error that N52's fix had added was not in the log.

**Cause.** The names looked for last sends as they closed. The engine closes before them, and none was left to count by then.

**Fix.** `Departure.finishLastSends` has them look, after all its waiting and before the engine closes.

**Test.** `LostLastSendsTest`, which failed without the fix.

**What failed on the way.** Nothing.

**Cost.** None.

**Review.** The change was read, and no fault was found. It was not tried on separate nodes.
