# S50. In an upgrade, a reminder removes an add that the old version had told apart

**Found by** a model review of [S49](S49-a-reminder-removes-what-a-setting-told-apart.md)'s fix, on five real nodes.

**How it showed.** A new jar, whose record puts its text in lower case, was renamed over the old one while a node still ran the old version. A kept process there then added `Java` and `java`, and removed `java` while another node was down. All three writes were acknowledged.
After that node's restart on the new version the set was empty, by all homes. It kept its element before [S25](S25-a-late-add-of-another-version-undoes-a-remove.md)'s reminders, and also if the jar was replaced only after the node had stopped.

**Cause.** A node takes a fingerprint when it first uses a kind of collection, from the class files that its loader shows then. Those came from the new jar, though the running classes came from the old one. So the new version took the reminder for its own.

**Fix.** Code gets no fingerprint if one of its class files or jars has changed since the JVM started, or lies in no plain file (`RunningCode`). The time of a file's status counts, since a copy or a rename may keep that of its modification.

**Test.** `KeyCodeTest#filesThatCameAfterTheStartHaveNone` was seen to fail without it, for a folder and for a jar. On real nodes the element now stays, and the cases of S25 and S49 still pass with the application in a jar.

**Limits.** By the code, it does not see that a whole folder was swapped for one that is older than the JVM. It also trusts that the file system's clock agrees with the node's.

**Cost.** For such code the searches end with their node, as they did before the reminders. By the code, that includes jars within jars, and those that are unpacked at the start. The `state` module now requires `java.management`.

Reminders, fingerprints and their tests have since been deleted: [notes](../notes-of-records.md) need none.
