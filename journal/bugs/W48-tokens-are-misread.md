# W48. Two users sign in as one, and a token for another audience is accepted

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** Two numeric `sub` values of 20 digits both signed in as `1.0769150350006151E19`. A token with `"aud":"billing"` signed in. One whose `nbf` was 2 s ahead did not, and nothing was logged.

**Cause.** Nimbus parses a number beyond 64 bits as a double, and `getSubject` spells any number as text. Only `exp` and `nbf` were checked.

**Fix.** `Tokens.grant` checks each claim of the parsed payload by its type and by RFC 7519, and says why it refuses.

**Test.** `TokensTest`.

**Cost, and options that lost.** Refusing every numeric `sub` is what the RFC says, but backends that sign a row's id worked and were right, so numbers that fit 64 bits stay. Nimbus's `DefaultJWTClaimsVerifier` lost: it works on the converted claims, where the digits are gone and far times overflow (W25).
