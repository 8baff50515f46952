"""Keys and values that gain a property."""
import os, time
from rig.versions import case


def upgrade(rig):
    rig.close(), rig.start(n1=2, n2=2, n3=2)


@case("Port", first=dict(n1=1, n2=1, n3=1))
def types_added_value_class(rig, on):
    """A Java record becomes a Kotlin data class with one more property: a Duration, or in the control a Long."""
    for order in ("register j nightly", "saved j nightly", "add j nightly"): rig.ask("n1", order)
    upgrade(rig)
    return ["nightly" not in rig.ask("n2", order, True) for order in ("register j get", "read j", "saved j get")]


@case("Twins", first=dict(n1=1, n2=1, n3=1))
def types_twins(rig, on):
    """Keys gain a Collection. Then threads and entities write at random. Control: only threads."""
    rig.ask("n1", "fill 120"), upgrade(rig)
    rig.ask("n2", "listen 120")
    bad = [rig.ask(f"n{1 + i % 3}", f"fuzz {i * 20} {i * 20 + 20} {('thread', 'entity')[i % 2 * on]} {str(i > 1).lower()}") != "[]" for i in range(6)]
    time.sleep(3)
    return bad + [rig.ask("n2", "compare 120") != "[]"]


@case("Twins", first=dict(n1=1, n2=1, n3=1))
def types_twin_is_lost(rig, on):
    """Keys gain a Collection. An entity writes K(a, null) and writes or removes K(a, []). Control: a thread does."""
    plans = os.environ.get("PLANS", "+0.-0.+1.+0. +1+0. +1-0. -0+1.").split()
    rig.ask("n1", f"fill {20 * len(plans)}"), upgrade(rig)
    return ["WRONG" in rig.ask("n2", f"play {i * 20} {i * 20 + 20} {'entity' if on else 'thread'} {plan}") for i, plan in enumerate(plans)]
