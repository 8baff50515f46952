# W1882. One odd key of a provider stops all sign-ins

**Found by** a case that was modelled on reports about similar systems, on three real nodes. The library refused the whole set for a key on a Brainpool curve.

**Fix.** `UsableKeys` tries each key by itself, and the log names those that it skips.

**Test.** `IdentityProviderTest#aKeyThatCannotBeUsedIsSkippedAndNamed`.
