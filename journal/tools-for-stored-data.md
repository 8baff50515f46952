# Tools for stored data

**The problem.** Nothing could list a kind's saved entities or the rooms. An entity whose state a deploy had made unreadable could not even clear itself, and an archive could not be filled again.

## Listing

The seats already answered pages of names, for the export's scanner. The command asks a majority for one page at a time, and holds no more than that. A name that only some of them have is read, since a seat may have missed a clear.

`verify/cases/run . operations/million` lists a million records with a heap of 24 MB, beside 1,000 posts a second, on eight cores of a busy machine. Four calm phases alternate with four listings.

| | One list | Posts' p99 in calm, ms | While listing, ms |
| --- | --- | --- | --- |
| As fast as it can | 13 s | 2.2; 1.5; 1.6; 2.7 | 4.7; 2.5; 62; 3.2 |
| Resting four times as long as a page took | 43 s | 22.4; 2.8; 1.5; 2.1 | 6.3; 2.6; 1.9; 19.5 |

The first failed the case, so the command rests. The median is 0.95 ms with and without it. The machine's own noise is as large as any effect that is left, so a small one is not ruled out.

## Showing and replacing

| Option | Verdict |
| --- | --- |
| Decode the state, and give it to a JSON library | It cannot show what cannot be decoded, which is the case that matters. Nor would sealed types come back |
| Walk the codec's tree, with the registry's names | Chosen (`PlainForm`). A wrong type, an unknown field and a renamed class all show |
| Send the new state to the entity | One that cannot start takes no message |
| Open the log as the next holder would | Chosen (`Overwrite`). It needs no new message, and the old holder is fenced. All nodes are then told to give the name up, since a holder that only reads would never notice |

An entity that saves all the time can outbid the write. The command then says that it may or may not have been stored, and does not retry by itself.

## Exporting again

| Option | Verdict |
| --- | --- |
| Lower each topic's mark | It needs an owner for every topic, races with batches under way and with retention, and would push every old post again. New posts would wait behind the whole history |
| Read the seats, and call the exporter beside its usual work | Chosen (`Reexport`). It writes nothing, wakes no quiet room, and reports to the operator's terminal |

Its price is order: an old copy of a post can reach the archive after the owner has exported the post's deletion. So a topic is done only once the notices since its start have been exported again too.

`verify/cases/run . operations/archive` fills an emptied archive of 300 rooms while posts are made and deleted and a node is killed. It exported 10,606 posts again in 21 s and pushed none again, and the archive's 13,428 posts then equalled the history.
