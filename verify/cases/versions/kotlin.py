"""Kotlin's classes and their defaults."""
import os, time
from rig.versions import case


@case("Ways")
def types_kotlin_ways(rig, on):
    """Each value goes every way that there is, from each version to each, and is changed by its sender afterwards."""
    bad = []
    for n, (writer, value) in enumerate((w, v) for w in ("n1", "n2") for v in os.environ.get("VALUES", "zero null full default").split()):
        for reader in ("n1", "n2", "n3"): rig.ask(reader, f"expect k{n} {reader}")
        time.sleep(1)
        bad.append(rig.ask(writer, f"spread k{n} {value}") != "[]")
        time.sleep(2.5)
        bad += [rig.ask(reader, f"judge k{n} {value} {rig.nodes[writer][2]}") != "[]" for reader in ("n1", "n2", "n3")]
    return bad


@case("Defaults")
def types_default_list_drops_messages(rig, on):
    rig.ask("n2", "place n2")
    return [rig.ask(sender, "show " + name, True).startswith("threw") for sender in ("n3", "n1") for name in ("Empty", "One", "Two", "Roles")]
