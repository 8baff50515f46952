# D271. A store that can never open passes for a failing disk

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** With a `noexec` temporary folder, or an emoji in its data path, a node stayed live and was never ready.

**Cause.** Every failure to open a store was tried again for ever. RocksDB's binding passes paths as modified UTF-8.

**Fix.** Both are checked at the start, and the error names the cure. So are the JDK's modules and Netty's version.

**Test.** `DeploymentsTest`.
