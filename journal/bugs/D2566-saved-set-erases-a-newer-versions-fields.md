# D2566. `saved set` erases a newer version's fields

**Found by** a model's use of the manual as a new user, at `ae0fa7da`.

**How it showed.** After a rollback, `set` refused what `get` had printed, since it had a field such as `#2c296f`. The operator took that field out, and its value was gone after the next deploy.

**Cause and fix.** `PlainForm` could show such a field, and not take it back. It now takes each as the stored field that it shows. A value that changes one, or leaves one out of a record that stays, is refused with the cause. Carrying fields over by their places, as a save does, lost: that cannot be done for a value which this version cannot read, and those are the ones that get mended.

**Test.** `PlainFormTest#aMendKeepsTheFieldsOfAnotherVersionOrIsRefused`, and `#anItemMayBeTakenOutButNotWrittenAnewWithoutSuchAField` for a hole that a model's test found in the first form.
