# The journal's own files

**The problem.** A seat's journal was rows in RocksDB. So each commit went through RocksDB's log, its memory table and a blob file, only to be deleted seconds later. Each sync made a file grow, which costs the file system a record of its own. RocksDB and its syncs were 24% of a dense node's CPU.

**The choice.** The journal is a chain of checksummed pages in files of 4 MiB, which are filled in advance and used again. A batch is one page, one write and one `fdatasync`. Only commits' own bytes go there. Rows are written by other threads, from changes that are already synced, through RocksDB's own log.

## What each finding means

This table was written first, and stands in `Journal`. `JournalTest` runs each row on the simulator's disk and on real files.

| At a start | It means | Why |
| --- | --- | --- |
| A whole page below the number in the row `w` | Stale | A segment is used again only once that row is synced |
| A page of another identity, or with a wrong checksum | It counts as missing | The identity is random, so no post can pass for a page |
| The last page is missing, and the mark has not passed it | A torn end | The mark rises before any answer leaves |
| The same below the mark | Damage | |
| A page is missing, and a later one is whole | Damage | A page is written only once the one before is synced |
| Two whole pages have one number | Damage | |
| The last page is whole, and above the mark | It is written and synced again | Linux forgets a page whose sync has failed, and still shows it to readers |
| No row `w`, but a segment or a mark | Damage | The row is synced before the first file is made |
| No row and nothing else | A new store, or one of format 9 or older | |

The mark is the file `JOURNALED`, with a copy beside the folder that shows an old or emptied disk. Neither is synced, as before. So after a power cut, damage to the very last page can pass for a torn end. A restarted seat merges before it votes, which covers that.

`JournalCrashTest` cuts the power at each write of a history, tears that write in eighths of a sector, and cuts twice more during the next starts. It runs 40 histories in memory and one on real files. Six planted bugs, `journal-*`, are caught.

On five real nodes under load, with small file systems of their own, disks were filled, filled across restarts and across a crash of all, emptied while running, and had bytes of their segments damaged. All 7,262 confirmed writes were there, and both damaged journals were reported and set aside. That was one run, on tmpfs. No real power cut was tried.

**Earlier formats need no conversion.** Their rows `p` stay as the journal's beginning, and are deleted once they are sealed. The first start writes one row, so a kill finds no step half done. `FormerFormatsTest` opens logs that `b09d7e51` and `9946d3e8` left with unsealed changes. An outside rig wrote state, saves, reminders and topics with each of them, killed all nodes, and found all 157 values again after the upgrade. It passed in full once for each. A first run for `b09d7e51`, on three cores of a machine at a load of 60, stopped later at a read of shared state that one home did not answer; its logs were not kept, so that is not traced.

## Segments

| Question | Choice | Why |
| --- | --- | --- |
| How much is taken in advance? | Nothing before the first commit. Then one spare, and up to four on a busy node | A test or an idle node has 4 to 12 MiB |
| No spare is ready, or the disk has no room for one | The page goes to a new file, which grows | Filling is only an optimization, and so is never waited for |
| When is a freed segment overwritten? | By the next pages on a busy node. With zeros after a minute, or once no segment was begun for 10 s | Zeros for each segment would double the writes |
| How large may it get? | Changes are sealed once there are 128 segments | A page takes 4 kB at least, so one process that saves in sequence fills 10 MB a second |
| The file system has no `O_DIRECT` | Ordinary writes | Two of the tests were also run on ramfs |

## Options

CPU of the writing thread for one synced write, in µs, in two runs of 400 writes. The disk was so busy that the times of the syncs say nothing.

| | 4 kB | 32 kB |
| --- | --- | --- |
| Appending, as RocksDB's log does | 120, 87 | 145, 148 |
| In place, through the page cache | 65, 94 | 112, 109 |
| In place, `O_DIRECT`, then `fdatasync` | 83, 91 | 88, 96 |
| In place, `O_DIRECT` and `O_DSYNC` | 80, 94 | 78, 99 |

- **`O_DSYNC` was built and taken out.** It gains nothing measurable, and the fault tests slow a disk by holding up its calls of `fsync`. They would have passed the journal by, in silence.
- **Rows in the pages too** was the first design: one atomic write for changes and rows, and no log in RocksDB. It would have put every post through the journal twice, and commits behind pages of sealed blocks. It was dropped before it was built.
- **A wrong guess in the first draft:** the open file of the last segment was kept by its number. A number is given again after a deletion, so pages could have gone to a deleted file. `SegmentFilesTest` holds the case.

## What it gains

The journal landed together with the flat table of heads, and was **not measured by itself**. In `busy` on three nodes of four cores, writing and syncing pages is 1.8% of a node's CPU, or 1.4 µs a post. Before, RocksDB's writes on that thread and the syncs were 11.4%, which included rows. Flushes and compactions fell from 0.30 to between 0.13 and 0.17 cores. A post writes 3.2 kB to three disks.
