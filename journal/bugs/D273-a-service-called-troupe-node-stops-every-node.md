# D273. A Service called `troupe-node` stops every node

**Found by** trying on `54a85b3e` what users of similar systems have reported.

**How it showed.** No pod started, for the unknown setting `TROUPE_NODE_PORT`.

**Cause.** Kubernetes makes such variables for each Service.

**Fix.** Variables of those shapes are ignored. `TROUPE_NODE_PORT=7400` is still an error.

**Test.** `SettingsTest`.
