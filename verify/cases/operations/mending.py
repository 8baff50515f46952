import json
from rig.shop import Rig

FINDS = ["mending-loses-new-fields"]


def mending_loses_new_fields(r, control):
    """The control's new version adds no field. The operator tries what the manual says, and then what the error says."""
    r.deploy(3 if control else 2)
    assert "GOLD" in r.ask("cart/gold/77")
    r.deploy(1)
    state = {**json.loads(r.troupe("saved", "get", "cart/c").stdout), "tier": "PLAIN"}
    refused = r.troupe("saved", "set", "cart/c", "-", text=json.dumps(state)).returncode != 0
    if refused:
        assert r.troupe("saved", "set", "cart/c", "-", text=json.dumps({it: state[it] for it in ("tier", "items")})).returncode == 0
    r.deploy(2)
    answer = r.ask("cart/get")
    assert "tier=PLAIN" in answer
    return refused or not (control or "credit=77" in answer)
