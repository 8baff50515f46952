# L3159. Resident memory keeps rising in a soak

**Found by** a model's soaks of 41 and 35 minutes, with all nodes on three shared cores.

**How it shows.** The live heap is level at 80 to 90 MB, but resident memory rises by 3 to 4 MB a minute. It was 713 MB at minute 35, where the manual's formula allows 870. That run also counted 1,078 silences, 13 failed posts and 2 failed joins, on starved cores.

**Cause.** Not traced, and neither are those counts. Smaller caches for RocksDB did not stop the rise.

**Test.** None. It takes over half an hour to show.
