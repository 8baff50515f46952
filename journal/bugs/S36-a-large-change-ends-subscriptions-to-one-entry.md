# S36. A change of over 100,000 entries ends the subscriptions to any other entry of that map

**Found by** a model review of shared state, on real nodes.

**How it showed.** A node that subscribed to one entry under a record was cut off while 200,000 others were written. After the heal the subscription had ended with "decoded too slowly".

**Cause.** `Lookouts` queued one step for each changed entry, and its bound counts steps.

**Fix.** It queues one step for each change, however many entries that has.

**Test.** `SpellingsTest#aSubscriberOfOneEntryOutlastsAChangeOfVeryManyOthers`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** Behind a slow constructor, up to 100,000 changes wait, and no longer so many entries.
