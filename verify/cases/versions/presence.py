"""Presence through deploys."""
import random, time
from rig.versions import case


@case("Present")
def types_presence_through_deploys(rig, on):
    """Nodes change their version in turn. Each subscriber's sum of changes, and each read, must be what is tracked."""
    bad, want = [], {}
    for turn, (name, version) in enumerate([("n2", 1), ("n1", 2), ("n3", 1), ("n2", 2), ("n1", 1)]):
        for node in rig.nodes:
            for k in "abc": want[node + k] = random.choice([0, turn]); rig.ask(node, f"track {node}{k} {want[node + k]}")
            rig.ask(node, f"end {node}c"); del want[node + "c"]
        rig.deploy(name, version); want = {k: v for k, v in want.items() if not k.startswith(name)}; time.sleep(5)
        text = ",".join(sorted(f"{k}={v}" for k, v in want.items()))
        bad += [rig.ask(node, "see it") != text + " " + text for node in rig.nodes]
    return bad
