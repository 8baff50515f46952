# Thirty machines, a power cut, and 120 with durable posts

## The questions that one machine cannot answer

1. Does a real loss of unsynced writes, on all nodes and under load, lose anything that was confirmed? A kill keeps the page cache. Five machines will do to try the check, and the scripts over a network.
2. `thirty.json`: can 19 survivors take half as much again at once? One machine holds four such nodes.
3. Is a dead node's share copied within 30 s? Its repair begins after 60 s, and a zone dies after 90. Until a group has dropped the dead seat it has six, and needs four. About 57 of 512 groups would be left with three, for good.
4. `full-scale.json` with durable posts: what do the log's packets cost among 119 peers?

## The arithmetic

| | `thirty` | `full-scale` |
| --- | --- | --- |
| Posts; frames to relays, a second | 400,000; 1.87 million | 133,000; 490,000 |
| Memberships; relays; a client in a room | 14.7; 9.3; 36.7 million | 14.8; 7.2; 36.9 million |
| Posts on a survivor's disk at the end, at 200 bytes and three copies | 3.4 GB of 8 | 0.2 GB |
| All ledgers | about 8 GB | about 4 GB |

The audit takes an eighth of its heap for each pass over the ledgers, so one more machine with 24 GB reads them three times.
