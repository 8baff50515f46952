# D3. A node that starts on a disk that hangs keeps every later start from becoming ready

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

**Fix.** This is [S12](S12-a-disk-that-hangs-while-it-opens.md), found on real nodes.

**Test.** `StartingOnAHungDiskTest#besideADiskThatHangs`.
