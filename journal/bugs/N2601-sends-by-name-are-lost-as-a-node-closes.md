# N2601. Sends by name are lost as their node closes

**Found by** a model's test of the library on real nodes.

**How it shows.** In planned restarts with no fault, 4 of 104,112 sends by name were neither handled nor given back. Their senders were ordinary processes on the closing node.

**Cause.** A closing node waits for its outboxes, but processes that nobody supervises run on, and send after that wait.

**Fix.** The last wait first ends every process, and lets no other begin (`endAll`). What they have sent still leaves, as after any other end. Only the closing of the engine drops it, and the node then logs an error.

**Test.** `LostLastSendsTest#whatAProcessSendsByNameAsItsNodeClosesIsHandled`.

**Cost.** None in time. A process that nobody supervises no longer runs during that wait.
