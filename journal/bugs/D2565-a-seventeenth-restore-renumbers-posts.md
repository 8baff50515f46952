# D2565. A 17th restore renumbers the oldest posts

**Found by** a model's test of restores on real nodes, at `ae0fa7da`.

**How it showed.** After 17 sound restores, the oldest posts had other numbers and positions. Deleting one by its number got 404, and an early member read 1 of 19 posts.

**Cause and fix.** A log remembered only 16 earlier epochs, although it still kept their records. It now remembers all. The stored form had a count already, so no format changes. What a log has forgotten before stays forgotten.

**Test.** `EpochTest`.

**Cost.** Each commit carries about 20 bytes for every restore or accepted loss that its log has been opened after.
