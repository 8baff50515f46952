# S49. After a restart, a reminder removes an add that a setting had told apart

**Found by** a model review of [S25](S25-a-late-add-of-another-version-undoes-a-remove.md)'s reminders, on five real nodes.

**How it showed.** A set's element put its text in lower case only under a system property, which was on for all nodes but one. A kept process on that one added `Java` and `java`, and removed `java` while another node was down. All three writes were acknowledged.
After a clean restart of its node the set was empty, by all homes. Before the reminders it held `Java`.

**Cause.** The fingerprint covered only class files. So a node with the other setting took over the search, read the two as equal, and fenced both.

**Fix.** Code that may depend on its surroundings gets no fingerprint, and so leaves no reminder (`Surroundings`). That is so if any class that it reaches uses a part of the platform beyond a short list for texts, numbers and collections, or has a static field that may change or hold something that does.

**Test.** `KeyCodeTest#codeThatMayDependOnASettingHasNone` was seen to fail without it, for a property, the environment, a static switch and a static table. On real nodes `Java` now stays, and S25's own case still passes.

**Limits.** By the code, it does not see a native method, or a constant of a record's own type that holds a collection which is changed later.

**Cost.** For such records the searches end with their node, as they did before the reminders. That includes harmless ones, such as a record with a constant `Set`, or one that calls a large library.

**Review.** A second model review found another way to a false fingerprint on real nodes, which is mended: [S50](S50-a-replaced-jar-gives-a-false-fingerprint.md). With that, the case above still keeps `Java`.
By the code, the fingerprint also misses the default charset, a locale that is set later or only for formats, and a class that is only named, as in `EnumSet.allOf`. None of those was tried.

Reminders, fingerprints and their tests have since been deleted: [notes](../notes-of-records.md) need none.
