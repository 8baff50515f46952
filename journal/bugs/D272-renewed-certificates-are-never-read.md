# D272. Renewed certificates are never read

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** After a renewal on disk and the old certificates' end, a restarted node could not rejoin.

**Cause.** The files were read once.

**Fix.** A thread compares their content every second. Files that do not fit together, as halfway through a renewal, are logged and not used. Reading them at each handshake would have put a disk in the way of the network's thread.

**Test.** `TlsFilesTest`, `DeploymentsTest`.
