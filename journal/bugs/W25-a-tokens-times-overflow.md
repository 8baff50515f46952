# W25. A token's times overflow

**Found by** a model review of the chat, on real nodes.

**How it showed.** A genuine token whose `exp` was -10^16 signed in, and one with 2^63-1 was refused. Either takes the secret to make.

**Cause.** The library turns seconds into milliseconds in a `long`. `nbf` had the same fault.

**Fix.** The gateway compares the claims' own numbers with the time.

**Test.** Five cases of `TokensTest` failed before.

**What failed on the way.** Nothing.

**Cost.** The claims are parsed once more for each sign-in. Speed was not measured.
