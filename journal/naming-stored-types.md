# Naming stored types

An element's bytes hold a hash of its class's full name, and its key's type holds the simple name. So a class could never move, and one that did gave
wrong answers ([S62](bugs/S62-a-moved-class-gives-wrong-answers.md)).

## Which name is written

| Option | What it takes |
| --- | --- |
| The newest, with former ones read | Every old element is another spelling for good, so its collection cannot be read in pages. Nodes from before the rename read nothing new. A new simple name is another type of key |
| The newest, with a rewrite at the start | All nodes stop for each rename |
| **The oldest, with all read** | A rename changes no byte. A name that has gone from the code stays in the annotation |

Only the last was built. Bytes under a later name exist only if a class moved before it had the annotation. The search for spellings finds those.

## Failing without a name

No byte tells a class that has moved from one that was never registered, so both fail alike. Reads, `contains`, removes and `set`s already search their collection for other spellings.
That search used to skip what it could not decode, and now fails, which removed a flag and a method. Enums were exempt from it, and no longer are.

Adds and increments look at no other element. A check on the homes would cost no round trip, but homes need not know the class, and cannot tell a moved record from another member of a sealed interface.
So a node's first add to a collection observes its first row. That is one round trip without a sync, and types with a declared name are spared it. On a lone node such an add took 2.1 to 4.4 ms, and a later one 1.6 to 2.8 ms.
The chat adds to a new collection at every join, so `Position` has one.

`clear`, `delete` and `overwrite` still work. They do what they say, and are the way out for data whose class is gone.
