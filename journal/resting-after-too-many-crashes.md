# Resting after too many crashes

**Problem.** A kept process that passed its restart limit stayed down until code started it again. Four bad requests disabled an account for good, and a restart
of a database did that to 4 wallets of 100. `status` said that all was well. Tidewire needed a process of its own only to start them again, which showed that the default was wrong.

P5 demands that a loop stops and escalates. It does not demand that it stops for ever. These were reasoned against P5, and only the last was built.

| | |
| --- | --- |
| Stay down, but show it and add a command | An operator must be woken for each bad request |
| Start it at its next use | Its callers then drive the loop, and the limit means nothing |
| Rest for a fixed time | A process that is broken for good crashes and escalates at the same rate for ever |
| **Rest for a time that doubles, then start it at its next use** | Each round escalates. Calls during a rest fail, and neither shorten nor lengthen it |

The rest starts over only once the process has run without a failure for as long as it last rested. Were a good start enough, one that crashes at its first
message would never rest for longer than 5 s.

`status` shows such processes as a warning and not as a problem, since a rolling restart waits for it to be clean, and the deploy may be the cure.
