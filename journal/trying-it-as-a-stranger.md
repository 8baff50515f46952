# Trying it as a stranger

**The problem.** Every test ran as root, on the class path, inside this build, and no code in a document had been compiled.

## Code in documents
| Option | |
| --- | --- |
| Compile each block by itself | Each would need imports and a `main`, shown or hidden. Not built |
| Generate the pages from sources | A build step, and pages that cannot be edited as they are read. Not built |
| **Demand that each block is an excerpt of a source file** | One test that compares text. The examples then run as whole programs |

An excerpt proves nothing about the prose around it, and five fragments remain marked as sketches. `javac`'s own check for missing
Javadoc wants a tag for every parameter, so `JavadocTest` asks only for a comment. It found 14 enum constants, and `javac` two dead links.

## The trial
A fresh clone, an empty Maven cache and the user `nobody`, on three cores: the demo was up after 58 s, and the README's program
ran after 34 s. Then a separate project that depends only on `node`.

- **As modules, one node worked and a cluster did not.** Each node died at its first protocol message, since the codec reads
  records by reflection and our own packages were closed to it. A node on its own encodes none, so the first trial passed. Our
  modules are now `open`: a list of packages would go stale whenever a record moved, and what is exported has not changed. Two of the
  three nodes in the tutorial's test now run as modules, and it fails without the fix.
- The page on configuration said `bin/troupe init cluster`, which from the project's root puts the authority's key in the `cluster` module.
- Three nodes started in three terminals could each have begun a build over the others' files. Builds now take turns, where there is `flock`.
- Maven uses the default JDK, which need not be 25, while the commands in `bin/` look for one. Hence `bin/install`.
