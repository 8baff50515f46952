"""Protobuf messages and removed fields across two versions."""
from rig.versions import case


def written_by_1_read_by_2(rig, edit):
    rig.ask("n1", f"move {edit} n1")
    for store in ("saved", "register"):
        rig.ask("n1", f"{store} {edit} {edit}")
    rig.ask("n2", f"move {edit} n2", True)
    return [rig.ask("n2", f"{store} {edit} get", True) for store in ("saved", "register")]


@case("Protos")
def protobuf_constant_renamed(rig, on):
    return ["status=CANCEL" not in got for got in written_by_1_read_by_2(rig, "e")]


@case("Structs")
def protobuf_enum_moved(rig, on):
    assert all("PAID" in got for got in written_by_1_read_by_2(rig, "message"))
    return ["plan=PAID" not in got for got in written_by_1_read_by_2(rig, "both")]


@case("Retired")
def removed_field(rig, on):
    rig.ask("n1", "move e n1")
    for store in ("saved", "register"):
        rig.ask("n1", f"{store} e fill")
    rig.deploy("n1", 2)
    return [rig.ask("n2", f"{store} e {edit}", True).startswith("threw")
            for store in ("saved", "register") for edit in ("changeLine", "dropLine", "dropKey", "dropGift", "pay")]
