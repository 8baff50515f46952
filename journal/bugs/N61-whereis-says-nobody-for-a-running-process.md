# N61. `bin/troupe whereis` says that nobody holds the name of a running kept process

**Found by** a model review of the operator's tools, on real nodes with no fault.

**How it showed.** `whereis k/p1` printed `holder nobody` on a node that had not declared that kind. So did `whereis admin` for a singleton, on any node.

**Cause.** Whatever did not begin with one of the asked node's kinds and a slash was taken for a registered name.

**Fix.** If nobody has registered that text, the name of a kind stands for its singleton, and a text like `k/p1` is refused with the advice to ask a node that has the kind.

**Test.** `EndpointTest#whereisFindsASingletonAndSaysNothingOfAnUnknownKind` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A free registered name that has a slash in it must be asked for with a leading one. A bare word that is no kind on the asked node is still a registered name, and is printed as one, with that slash.
