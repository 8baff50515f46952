# T664. A key is deleted with its stored message

**Found by** a model's test of the log.

**How it showed.** `withAge` or `withBytes` deleted a message within seconds, and its topic moved. The retry was stored again in 10 of 30 topics.

**Cause.** A new owner reads the keys from the stored records, and nothing else has them.

**Fix.** A seat keeps a block that has a key for 75 s by the confirmed time, whatever the limits. Keys in the head lost: each commit would write up to 16 MB of them. Stripping a block down to its keys lost: repairs and reads would need a third state of a block.

**Test.** `RetryKeysTest#aMessageOutlastsItsLimitsForAsLongAsANewOwnerNeedsItsKey`.

**Cost.** A topic with keys keeps 75 s of messages even beyond its limits. `log-disk-mb` still bounds the disk.
