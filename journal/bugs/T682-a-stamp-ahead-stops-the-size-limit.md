# T682. A key that was stamped ahead stops the size limit

**Found by** a model's test of T664's fix, on real nodes.

**How it showed.** An owner's clock was a day ahead for one keyed post. The topic then kept 30 MB under a limit of 1 MiB, and the full disk had other topics refuse posts.

**Cause.** A block with a key, and all after it, stayed until 75 s after its stamp.

**Fix.** A block is no younger than one that follows it. A seat that finds a stamp over 75 s ahead of the newest block's counts from the latter, and remembers it. Deleting such a block at once lost: its key may be seconds old.

**Test.** `RetentionStoriesTest#aKeyThatWasStampedAheadHoldsTheSizeLimitUpOnlyForItsTime`.

**Cost.** Such a block can hold the size limit up for about three minutes. `withAge` goes by the stamp alone.
