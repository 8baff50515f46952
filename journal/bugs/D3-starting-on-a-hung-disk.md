# D3. A node that starts on a disk that hangs keeps every later start from becoming ready

**Fix.** This is [S12](S12-a-disk-that-hangs-while-it-opens.md), found on real nodes.

**Test.** `StartingOnAHungDiskTest#besideADiskThatHangs`.
