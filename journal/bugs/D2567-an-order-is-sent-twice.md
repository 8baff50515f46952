# D2567. After a reset, `saved clear` runs twice and tells the opposite

**Found by** a model's test of the operator's tools behind a proxy on real nodes, at `ae0fa7da`.

**How it showed.** The command deleted a state and said that nothing was saved before, so it printed no undo. With `--if` it said that it had left the state as it was.

**Cause and fix.** `HttpURLConnection` repeats a POST whose connection ends, unless it is in streaming mode, which only orders with a body were. Now all are, and the error says that the order may have been carried out. In that mode the JDK drops the body of a 401, so the command words that refusal itself.

**Test.** `TargetTest#anOrderWhoseAnswerIsLostIsNotSentAgain`.
