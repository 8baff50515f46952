# N9. After a pause, a node can send by name to the former holder for good

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** In 5 of 10 rounds, a message that was sent 16 s after a pause went to a process that had unregistered.

**Cause.** The answer to the look-up had come on a stream that had ended since, so the holder's node took its recall for done. The holder was then watched on the next stream, and nothing closed the binding.

**Fix.** A holder is cached only if the stream on which it is watched is older than the search that found it (`AnyPid.isReachableSince`). Otherwise the search is made again.

**Test.** `StaleCacheTest#alsoIfItsNamesWakeAMomentAfterItsNetwork`.

**What failed on the way.** To recall the whole cache when the names hear of the stream's end would have let the waiting messages go to the former holder first. That was seen by reading.

**Cost.** A search that has waited through a cut is made once more after the heal. Not measured.

**Review.** By reading, the check follows the watch, so a stream that ends on either side of it closes the binding.
