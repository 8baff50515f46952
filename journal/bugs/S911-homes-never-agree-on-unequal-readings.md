# S911. An agreed read always fails if two readings of a value are not equal

**Found by** a model's test of applications' types on three real nodes.

**How it showed.** A stored class gained `val seenAt: Instant = Instant.now()`, or held a `Pattern` with a codec. `readAgreed` then failed on every healthy node.

**Cause.** `AgreedRead` compared the homes' answers with the application's `equals`.

**Fix.** Answers with the same dots and the same bytes agree.

**Test.** `OwnEqualsTest#homesAgreeOnAValueThatReadsDifferentlyEachTime`.

**Cost.** An agreed read holds its rows' bytes until it ends.
