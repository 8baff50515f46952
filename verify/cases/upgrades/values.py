"""Stores values with the release in OLD_CHECKOUT, and uses them after the upgrade."""
import os, time
from rig import sh, staged, versions
from upgrades import twins as probes
FINDS = ['upgrade-moves-empty-keys', 'upgrade-ends-enum-subscriptions']
versions.Rig.patience = 200
def upgraded(*more):
    def make(checkout, out, control):
        old = os.environ["OLD_CHECKOUT"]; sh(old + "/bin/troupe", "--help")
        builds = {name: (int(name[3]), old if name[:3] == "old" else checkout) for name in ("old1", "new1", *more)}
        return versions.Rig(checkout, out, os.path.dirname(__file__) + "/app", "Zoo", not control, builds)
    return lambda play: staged(make, play)
def ask(rig, node, order):
    process, lines, version = rig.nodes[node]; time.sleep(1); print(order, file=process.stdin, flush=True); bad = [l for l in lines.get(timeout=200).split("\t") if l]
    print("==", node, version, order, "->", len(bad), "wrong", *("\n  " + l[:400] for l in bad), flush=True); return bad
def all_to(rig, *builds): rig.close(); rig.start(**dict(zip(("n1", "n2", "n3"), builds))); time.sleep(5)
def is_misread(rig, groups, writer, control):
    rig.options = ["-Donly=" + groups, f"-Dfirst={int(control)}"]
    all_to(rig, *[writer] * 3); assert not ask(rig, "n1", "write a 1") and not ask(rig, "n2", "check a 1")
    all_to(rig, *["new1"] * 3); bad = ask(rig, "n2", "check a 1"); ask(rig, "n1", "write a 2"); ask(rig, "n2", "check a 2")
    return bad
@upgraded()
def upgrade_moves_empty_keys(rig, control):
    """The control has no empty value."""
    return is_misread(rig, "number,file", "old1", control)
@upgraded()
def upgrade_ends_enum_subscriptions(rig, control):
    """The control is written by the new release."""
    return is_misread(rig, "status,tagged", "new1" if control else "old1", control)
@upgraded("new2")
def twins(rig, control): return probes.probe(rig, lambda *builds: all_to(rig, *builds))
@upgraded("new2")
def zoo(rig, control):
    """It also changes the types."""
    all_to(rig, "old1", "old1", "old1")
    for tag in "abcd": ask(rig, "n1", f"write {tag} 1")
    ask(rig, "n2", "check a 1")
    for build, tag, other in ("new1", "a", "b"), ("new2", "c", "d"):
        all_to(rig, *[build] * 3)
        for order in f"check {tag} 1", f"write {tag} 2", f"check {tag} 2", f"remove {tag} 0", f"check {tag} 0", f"remove {other} 0", f"check {other} 0": ask(rig, "n1", order)
