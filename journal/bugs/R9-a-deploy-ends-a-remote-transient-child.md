# R9. A deploy ends a transient child on another node for good

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** After its own node had closed, or that of a room to which it was linked, such a child stayed `STOPPED`.

**Cause.** Only a local pid knew that its death had begun on another node, so the supervisor took the `SHUTDOWN` for the child's own wish.

**Fix.** A link's signal says whether the death was a loss, and the pid in the `Exit` passes that on. A node also sets it for every shutdown from the moment that it begins to close,
since its supervisors and kept processes end before the rest do, and take linked processes along. A remote child that shuts itself down stays down, and if it is permanent its restart now counts in full.

**Test.** `RemoteChildrenTest`, which has new cases for a child that ends with a tree of its own node, and for one that ends by itself.

**What failed on the way.** Nothing.

**Cost.** The signal of a link has one more flag on the wire. A transient child that shuts itself down while its node is closing is restarted once more.

**Review.** By reading only. The flag reaches a `Supervisor`. A `DynamicSupervisor` asks the pid that it has stored, so it would miss the flag of a remote child, but its launcher is meant to start local ones.
