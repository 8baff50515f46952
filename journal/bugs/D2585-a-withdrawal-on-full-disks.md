# D2585. A withdrawal on full disks makes its topic unreadable

**Found by** a model's test of the store on real nodes.

**How it shows.** Three disks of five fill, one after the other. After one accepted withdrawal, 12 of 60 histories fail until there is room. Nothing is lost.

**Cause.** The notice goes to both spares and one full home, which may have a gap and repairs nothing. Only a seat without a gap answers reads of an amended log.

**Fix.** A full home fetches the gaps of a log whose amendments wait for them, for as long as it is less than 32 MiB into its reserve. The home that filled last lacks only the notices. To send each notice to all homes would not have helped one that had missed it.

**Test.** `RevisionsTest#aWithdrawalOnDisksThatHaveFilledInTurnLeavesItsTopicReadable`, and the case `disks/full-disks-and-a-withdrawal`.

**Cost.** Up to 32 MiB of a full disk's reserve, or beyond `log-disk-mb`. If another program has taken more than that on every home, the topic still waits for room.
