"""Two versions of an application that write one record."""
from rig import beside, library

FINDS = ["initial-value-erases-new-fields"]


class Rig(library.Rig):
    sources = beside(__file__, "Credits.java")


def initial_value_erases_new_fields(r, control):
    """In a rolling deploy the new version stores a plan beside the credits. The old version spends the last credit; in the control, all but one."""
    r.app, r.flags = "Credits", ["-XX:ActiveProcessorCount=2", "-Xmx512m", "-Dnew=n2,n3"]
    old, new, _ = r.up(3)
    for sort in "record", "saved":
        new.ok("subscribe", sort, "ada")
    spent = 4 if control else 5
    old.ok("spend", "record", "ada", spent)
    old.ok("spend", "saved", "ada", spent)
    found = {sort: new.ok("read", sort, "ada") for sort in ("record", "saved")}
    print(found)
    return "gold" not in found["record"]
