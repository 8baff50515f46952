# W1322. `onPublished` misses a dying room's last posts

**Found by** a model's review. The manual admitted it, but nothing told when it had happened.

**Cause.** The hook ran in the room, after the post was accepted. A hook that threw also restarted the room until that was given up.

**Fix.** With posts on disk it is called by an exporter (`HookedExporter`), if the hooks override it. Removing it lost: a jar that was built earlier would just not be called, and posts in memory have no export.

**Test.** `HistoryTest#aPostThatOnPublishedHasMissedIsToldOfAndComesAfterARestart`.

**Cost.** It may see a post twice, and after the upgrade sees all that are still kept. Its rooms pay for the export's mark.
