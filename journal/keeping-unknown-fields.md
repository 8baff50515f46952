# Keeping fields that an old version does not know

A new user added a field to a stored record and upgraded node by node. An entity moved to an old node, which read the record, skipped the
new field, and saved the rest. The acknowledged value was gone for good. A new enum constant was worse: the old node could not read the
record at all, so the entity crashed until it was given up. No check had seen either, since every node of every test ran the same classes.

| Option | What is wrong with it |
| --- | --- |
| Keep the unknown bytes in the decoded object, as Protocol Buffers do | A record has no room for them, and applications build the next value with a constructor |
| Refuse every `set` that would erase something | An old node could save nothing during an upgrade. A field that was removed for good looks the same as a new one, so it would block the new version for ever |
| Always copy unknown fields across | In a list whose elements changed there is no right place, and a guess stores a value that nobody wrote |
| **Copy them where the place is certain, and refuse otherwise** | A removed field stays in the stored bytes until somebody calls `overwrite` |

A `set` already asks the replicas which rows it replaces. For a type that can have parts, the answers now carry the values too, so a set of a
record moves its old value over the network once more for each replica that answers. Strings and numbers pay nothing. The merge works on bytes
(`codec.UnknownParts`), so no constructor of the application runs on the state's thread.

Two cases were not in the first design:

- **A node replaces its own earlier row even while that is out of reach.** The second save of a cut-off old node sees no old value, and would erase
  what the first save had kept. So a node remembers its last row in a register for as long as that row carries unknown parts.
- **Concurrent values.** Taking the union of their unknown fields would bring back a field that the new version has just emptied, when a replica lags.
  So all replaced values must agree, or the write is refused.

An unknown constant first read as absent, as it does in proto2, which [gave wrong answers](bugs/C727-a-new-constant-is-read-as-another-value.md). An unknown *type* stays unreadable: the application may only have forgotten to register it,
and a silent null would hide that.

The simulator's scenario `upgrade` runs two versions of one record on alternate machines. It catches both the erasure (`erased-field`) and
the forgotten own row (`erased-field-out-of-reach`).
