# D891. The log advises `down` for running nodes of another release

**Found by** a model's test of an upgrade.

**How it showed.** A node of the new release was started beside nodes of the old one. Its log told the operator to start those, or to declare them down. The second could have made two clusters.

**Cause.** The handshake refuses another wire version, so membership takes those nodes for absent.

**Fix.** The advice says that a node of another release seems gone too, and is to be upgraded. `down` itself cannot tell such a node from one behind a cut, and warns of that.

**Test.** `QuorumTest`.

**Cost.** None.
