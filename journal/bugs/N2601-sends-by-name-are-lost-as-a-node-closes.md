# N2601. Sends by name are lost as their node closes

**Found by** a model's test of the library on real nodes.

**How it shows.** In planned restarts with no fault, 4 of 104,112 sends by name were neither handled nor given back. Their senders were ordinary processes on the closing node.

**Cause.** A closing node waits for its outboxes, but processes that nobody supervises run on, and send after that wait.

**Why it is open.** No fix has been tried. One is to end those processes before the last wait.

**Test.** `LostLastSendsTest#whatAProcessSendsByNameAsItsNodeClosesIsHandled` is marked as a race.
