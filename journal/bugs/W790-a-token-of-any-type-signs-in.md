# W790. With a shared secret, a token of any type signs in

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** An HS256 token of the type `logout+jwt` signed in.

**Cause.** Only a provider's tokens had their type checked.

**Fix.** `Tokens` checks it for every issuer.

**Test.** `TokensTest`.

**Cost, and options that lost.** A backend that sets another `typ` must change it.
