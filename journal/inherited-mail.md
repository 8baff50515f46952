# Inherited mail

**The problem.** A move lets an entity finish its mailbox. One that cannot is cut short, and its mailbox died with it: 6 of 100 jobs at a close ([N94](bugs/N94-a-long-backlog-is-cut-off.md)), and 333 of 405 under overload ([N97](bugs/N97-work-that-needs-answers-by-name-is-cut-off.md)). No fault was needed. [The design of addressing](addressing.md) had ruled out that mail travels, for fear of a second path whose order must be kept.

**The rule.** What was sent by name to a run that is cut short in a move, and is unhandled or postponed, goes to its successor. The old node holds the name until all of it is in that mailbox. The successor has not started then, and sorts it to the front as it starts. So there is no second path to keep in order, and a hand-over that fails can be repeated with another node: its successor never ran.

## Which messages

| Option | |
| --- | --- |
| The whole mailbox | It needs no mark. But it has a subscription's events, which the successor would get twice, and answers and own steps that refer to fields which it never had |
| Give each back to its sender | A mailbox knows no senders, a thread has no `onUndelivered`, and the sender's later messages are in the successor already |
| **Those sent by name, with a mark** | A bit in the mailbox entry, which has the same size as before, and a byte in the frame |

A call is not passed on. It fails with the run that it met, so its caller knows, and may have tried again. A message to a name that the entity has registered is passed on: it belongs to whoever held the name as it arrived, as after `unregister`.

## Taking them out

The run stops at the first such message, between two handlers. It may go on with its own steps for two seconds. A handler that hangs is killed as before, and the killer reads the mailbox. That takes no lock: the process unlinks an entry before it looks at its fate, and the killer fixes the fate before it reads (`LeftMail`).

The reason stays `UNFINISHED` or `KILLED`. The job in hand may be lost, and a fault may yet lose the mail on its way, so the signal is still owed.

`InheritedMailInFaultsTest` lets eight kinds of fault meet the hand-over. With 240 seeds no job was done twice or out of order, and a drain, close or pause of the next owner lost none. On real nodes (`moves/exit-drops-a-backlog`) a SIGTERM lost 33,894 of 60,180 jobs before, and none after.

## What was turned down

- **Passing the mail on at the last try.** The move would end sooner, but callbacks that now get 15 s to finish would be lost.
- **Sending it within the names' own protocol.** That thread renews the leases, and must run no constructor of the application's. As ordinary messages it is decoded by workers, and paced by the stream.

## What it costs

- A byte for each send by name from a process to another node, and one read of a field before each handler. Neither was measured. At first a thread's sends had that byte too. The stream to a paused owner then filled after about 14,190 small posts, before the door's 14,336, and `DoorTest#itShutsBeforeTheOpenRequestsReachTheirBound` failed. Larger posts are still refused by the stream, and not by the door.
- It needs wire version 10, so until `finalize` a move loses such mail as 0.1.0 did.
- A closing node gives a stalled entity 30 s at most, whatever its stop timeout, so that the mail can cross before the exit.
- If no node takes the mail within 10 s, as when all close, it is lost. That is logged, and so is a message that cannot be encoded, or for which the next node [has no room](bugs/N3031-an-inheritance-overflows-its-heir.md).
