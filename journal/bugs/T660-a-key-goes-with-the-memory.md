# T660. A key lasts only as long as memory retains its message

**Found by** a model's tests of the log and of histories.

**How it showed.** With `retention-s=5`, a retry after 8 s was stored twice. So was one after 25 s in a durable topic that had taken 48 MB meanwhile. Neither needs a fault.

**Cause.** A key expired with the retention's age, or 15 s after its message once that had left memory, in durable topics too. An unused topic also gave up its name, and so its epoch, after that age.

**Fix.** A key lasts for its promise whatever the retention, and an ordinary topic keeps its name while it has keys.

**Test.** `RetryKeysTest#aKeyOutlastsAShortRetention`, `#aDurableKeyLastsAMinuteThoughItsMessageHasLeftMemory`.

**Cost.** Heap: see [keys that last](../keys-that-last.md).
