# D755. A mistaken setting puts saved data in a temporary folder

**Found by** a model's test of connectors, at `3cbd999b`.

**How it showed.** An empty `TROUPE_NODE_DATA`, or Spring's `troupe.data` or `troupe.config-file`, started a node on a temporary folder. Its saves were gone after a restart. `file:./d` made a folder called `file:.`, and of two `data` lines the last won.

**Cause.** Only a file's empty `data` was refused. The starter looked for unknown names only under `troupe.node`.

**Fix.** Every source passes the same check. Two different `data` lines and a URL in a file are refused. The starter refuses any unknown name under `troupe.`, and takes `file:`, `True` and Spring's spelling of variables.

**Test.** `SettingsTest#anEmptyDataFolderIsRefusedFromAnySource` and the two after it, and `StarterTest#aBadPropertyStopsTheStart`.

**Cost.** An application's own properties under `troupe.` must move. Of the environment's variables only `TROUPE_DATA` and `TROUPE_CONFIG_FILE` are refused, and only where the node has neither a file nor a folder, since Kubernetes and placeholders make others.
