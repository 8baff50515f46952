# S223. A seat that was given up and comes back deletes the only copy of a save

**Found by** a separate model review of [D60](D60-the-horizon-passes-three-given-up-disks.md), by reading and then in the simulator, before any release had it.

**How it showed.** `status` advises to start given-up nodes on their disks. Such a node had other seats, and within ten minutes deleted its logs of the former ones.

**Fix.** A shard's logs stay on every disk while its loss is on record and not accepted.

**Test.** `SavedStoriesTest#aSeatThatWasGivenUpAndComesBackKeepsTheOnlyCopyUntilTheLossIsAccepted`.

**Later.** They are [merged back](D2614-a-backup-has-no-manifest.md) until the loss is accepted.
