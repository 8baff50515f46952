# D54. An editor changes what a secret, a bundle or a settings file means

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** A byte order mark made a secret another key. An authority that was appended to a `ca.pem` with no final newline was dropped. `add` joined two lines of settings. A token in UTF-16 gave `Input length = 1`.

**Cause.** Five readers each took the bytes as they came, and Bouncy Castle takes whatever is not a boundary at the start of a line for a comment.

**Fix.** All of them use `TextFile.read`. `Pem` puts each boundary on a line of its own, and refuses a file that has more boundaries than the parser has used.

**Test.** `TextFileTest`, `PemTest` and `TokensTest#anEditorDoesNotChangeTheSecret`.

**Cost, and options that lost.** A PEM file with a comment in Latin-1 is now refused by name. Decoding UTF-16 by its mark lost: without a mark it would be a guess.
