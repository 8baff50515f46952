# D2585. A withdrawal on full disks makes its topic unreadable

**Found by** a model's test of the store on real nodes.

**How it shows.** Three disks of five fill, one after the other. After one accepted withdrawal, 12 of 60 histories fail until there is room. Nothing is lost.

**Cause.** The notice goes to both spares and one full home, which may have a gap and repairs nothing. Only a seat without a gap answers reads of an amended log.

**Why it is open.** No fix has been tried. One is to send amendments to all homes, full or not.

**Test.** `OpenBugsTest#aWithdrawalOnFullDisksLeavesItsTopicReadable` is marked. It runs the case `open/full-disks-and-a-withdrawal` on real nodes.
