# R753. A supervisor that gives up ends its transient owner for good

**Found by** a model's test of the core on real nodes, at `3cbd999b`.

**How it showed.** A child of a `DynamicSupervisor` started a linked supervisor, which passed its limit. The child died through the link and was never restarted, so the failure went nowhere.

**Cause.** A supervisor gives up with an orderly reason, as in OTP, and a link passes that on.

**Fix.** A supervisor that gives up marks itself, and the mark travels with local links. A child that dies of it counts as failed. Deaths through links from other nodes already did.

**Test.** `RestartsTest#aTransientChildThatDiesOfASupervisorsGivingUpIsRestarted`.

**Options that lost.** Giving up with `Reason.Failed` would break programs that match `Reason.Shutdown`, and OTP's case S35.
