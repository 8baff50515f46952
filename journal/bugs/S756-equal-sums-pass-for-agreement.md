# S756. Equal sums of different writes pass for agreement

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** Both sides of a cut added 1 to a counter. After the heal, `readAgreed()` gave 1 with `byAllHomes`, in about 7% of 400 reads.

**Cause.** The homes' values were compared, and not the writes behind them.

**Fix.** Homes agree only if they show the same dots too.

**Test.** `AgreedReadAfterAHealTest#homesWithEqualSumsOfDifferentWritesDoNotAgree`. On real nodes it is the case `saves/agreed-counter`.

**Cost.** An agreed read of a value that is being rewritten with the same content may need another round.
