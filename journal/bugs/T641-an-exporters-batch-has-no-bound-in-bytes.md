# T641. An exporter's batch has no bound in bytes

**Found by** a model's reading, at `3cbd999b`.

**How it showed.** A batch took at least one message from each of 1,024 topics, and a message may have 16 MiB.

**Cause.** Its bytes were divided among the topics, but a read brings one message at least.

**Fix.** A batch takes no more once it has 8 MiB, and the next one reads only as many topics as that one had room for.

**Test.** `LargeReadsTest#anExportersBatchIsBoundedThoughEachTopicHasALargeMessage`.

**Cost.** What arrives too late for a batch is read again.
