# D2680. History calls a lost beginning expired

**Found by** a model's test of damaged disks on real nodes.

**How it shows.** The volumes with a topic's oldest posts go missing on all three nodes. `status` names the loss, but history says `expired: true, lost: false`. Release 0.1.0 said neither.

**Cause.** `Histories` takes any missing beginning of an epoch for expiry. A gap that was given up ([D2662](D2662-a-post-without-a-sound-copy-is-lost-silently.md)) looks the same to it.

**Why it is open.** No fix has been tried. A read would have to tell the log's floor from a gap above it.

**Test.** None.
