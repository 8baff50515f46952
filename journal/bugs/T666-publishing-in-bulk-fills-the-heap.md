# T666. Publishing in bulk fills the heap

**Found by** a model's stress test.

**How it showed.** Twelve entities published faster than the disks took it. Two of three nodes with 512 MiB exited within 6 s.

**Cause.** Each topic could have 32 MiB pending, which is held several times over. Nothing bounded the sum.

**Fix.** All pending bytes count in the node's `WriteBudget`. An entity's own `publish` waits at half of it. Requests are refused beyond it, and those of light topics only later.

**Test.** `HandlerWritesTest#manyThatPublishInBulkWaitForTheNodesDisksTogether`.

**Cost.** Two atomic additions for each durable post.
