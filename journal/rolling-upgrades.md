# Rolling upgrades

**The problem.** Nodes spoke one wire version and kept one format on disk. A release that changed either needed a stop of all nodes, and had no way back.

## Who decides which version is spoken

| Option | Verdict |
| --- | --- |
| Each pair of nodes agrees in its handshake | Two new nodes would store and pass on what an old one cannot read. A quorum's rules must also be the same for all |
| The view has a version, which rises once every member is new | The restart of the last node would end the way back, just when a release's faults begin to show |
| The view has a version, which rises on `troupe finalize` | Chosen. Views are agreed and stored already, so it needs no other consensus |

A release reads its own version and the one before. It sends and stores only what the view's version has, and a folder keeps its old format until that rises. A handshake refuses a node that cannot speak the view's version, so the old release cannot come back on an empty folder either.

The version rises only once every member has asked for it. An order that a member has missed does not take effect later, when that member is removed (`UpgradeStoriesTest`).

## Keeping it true

`bin/release` demands a record of the release's encodings. From then on `EncodingsTest` fails for a change that `verify/upgrade/gated.txt` does not name. That file is only a declaration: nothing proves that a change waits for the view. So `bin/verify upgrade RELEASE` runs both builds side by side.

## On real nodes

No release has this mechanism yet, so the run is a rehearsal: the new build is the old one with `next-release.patch`, which changes the wire and the folder's format. Five nodes on four shared cores served 60 clients in 20 rooms, at about 270 posts a second.

| Step | Outcome |
| --- | --- |
| Three nodes upgraded, then `finalize` | Refused, with the names of the other two |
| One rolled back, then all upgraded | Version and format stayed |
| `finalize` | Version 9 became 10, and format 11 became 12 |
| The old release on its folder, and on an empty one | Refused both times |
| 25,867 posts | None failed, and the slowest took 857 ms. All are stored, and every client had its room's once and in order |

That is one run. The first had failed by a mistake in the patch itself.

**Not shown.** Two real releases, a crash during `finalize` on real nodes, and the run with `--control`, which must fail.
