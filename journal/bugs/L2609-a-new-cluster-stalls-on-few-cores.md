# L2609. A new cluster on few cores makes no progress at first

**Found by** `bin/verify faults` and the gate.

**How it shows.** Nodes say that they are ready, and then no name is granted and no post accepted for 8 to 15 s. Twice the cluster was never whole. Seeds 1954, 1955, 310507, 63104, 63105 and 60417 showed it. The first seconds of a load also fail posts.

**Cause.** Not traced. Starved cores explain only part of it.

**Why it is open.** No fix has been tried. A node could report itself ready only once a claim, a save and a write have worked.

**Test.** None. It shows only now and then, and `Talker` hides it by repeating an unconfirmed join.
