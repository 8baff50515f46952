"""Nodes of the library, with no fault."""
from rig import beside, library

FINDS = ["initial-value-erases-new-fields", "offers-overflow-a-small-mailbox"]


class Rig(library.Rig):
    sources = beside(__file__, "Bounds.java", "Credits.java")

    def begin(r, app, nodes, *flags):
        r.app, r.flags = app, ["-XX:ActiveProcessorCount=2", "-Xmx512m", *flags]
        return r.up(nodes)


def initial_value_erases_new_fields(r, control):
    """In a rolling deploy the new version stores a plan beside the credits. The old version spends the last credit; in the control, all but one."""
    old, new, _ = r.begin("Credits", 3, "-Dnew=n2,n3")
    for sort in "record", "saved":
        new.ok("subscribe", sort, "ada")
    spent = 4 if control else 5
    old.ok("spend", "record", "ada", spent)
    old.ok("spend", "saved", "ada", spent)
    found = {sort: new.ok("read", sort, "ada") for sort in ("record", "saved")}
    print(found)
    return "gold" not in found["record"]


def offers_overflow_a_small_mailbox(r, control):
    """With no fault, threads offer to a local process whose mailbox takes 4 to 16 messages. In the control one thread does."""
    n1, *_ = r.begin("Bounds", 3, "-XX:ActiveProcessorCount=3")
    ends = {limit: n1("local", limit, 1 if control else 200, 8) for limit in (4, 6, 8, 16)}
    print(ends)
    return any("OVERFLOW" in it for it in ends.values())
