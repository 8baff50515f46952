# Keys that last

Eight tests on real nodes stored a retry twice, most with no fault ([T210](bugs/T210-an-eviction-forgets-a-key.md), T660 to T662, W663). Either the key had gone early, or the try had come late. One rule covers both: **a try is carried out only while its key is sure to be remembered.**

## Only time removes a key

Keys were a column of the index of messages, which has a row for every offset. So messages without a key pushed keys out, and an entity's own `publish` cannot be refused. `KeyTable` has rows for keys alone.

| Option | |
| --- | --- |
| Refuse when the index is full | One key would stop 500,000 messages that have none |
| Move a key to a second table when its message goes | A busy topic would search both for every post |
| One table for the node | A move must find one topic's keys |
| **A table for each topic, and a budget for the node** | One more array for each topic that has keys |

A key takes 24 bytes in a table that is two thirds full, and 6 to 12 in its hash: about 45. A message's row shrank from 32 to 24 bytes.
By reckoning, `steady` at 500,000 messages a second makes about 45,000 posts a second on each node. In memory that is 35 s of keys, or 71 MB. Durable, it is 75 s, or 152 MB.
Busy topics may use 15% of the heap, and quiet ones up to 20%. With room to grow, a key needs about 60 bytes of that, so those loads meet no refusal from 0.7 and 1.4 GiB on. One node of 3 GiB, in memory, took 44,400 posts a second for 50 s and set none back. One topic's million keys allow 30,000 keyed posts a second, or 14,000 durable ones. That bound keeps a move's header at 20 MiB.

## A try has an age

Each key is kept 15 s longer than promised. The chat may use 10 of them before `submit`, and the ticket has the other 5.

| How the owner learns a ticket's age | |
| --- | --- |
| The time of day in the ticket | Clocks may be wrong |
| Stamp it on arrival | Misses the sender's wait for the name, and any forwarding |
| The sender revokes a ticket that has timed out | A paused or dead sender cannot |
| **The sender's steady clock, which each node tells the others** | The stream bounds how old a telling is. Rates differ by under 1%, as leases assume |

An old ticket is refused only if a key was really forgotten since it was 5 s old. So a slow entity with a quiet topic still publishes.
