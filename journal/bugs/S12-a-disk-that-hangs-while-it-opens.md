# S12. A disk that hangs while the store opens keeps every other restarting node from becoming ready

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A sound node that restarted beside one whose store never opened was still behind after 120 s, and the hung disk counted as healthy.

**Cause.** `StoreQueue` watched only turns for a hang. So a census waited in its queue for ever, and catching up waits for every member in reach.

**Fix.** An opening is watched like a turn. After 20 s the store counts as failing, and it is still taken into use if it does open.

**Test.** `ComingBackTest#aDiskThatHangsWhileItIsOpenedKeepsNoOtherNodeFromCatchingUp`, and on real nodes `StartingOnAHungDiskTest`.

**What failed on the way.** Nothing.

**Cost.** A store that merely takes over 20 s to load is reported as failing until it is open.

**Review.** By reading. The original test is as strict as it was, and nothing was found.
