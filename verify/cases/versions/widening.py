"""Types that widen, defaults, and values without a plain equals."""
import time
from rig.versions import case


@case("Wide")
def types_widened_keys(rig, on):
    rig.ask("n1", "ban 7"), rig.ask("n1", "name 7 ada")
    found, name, removal = (rig.ask("n2", order, True) for order in ("is-banned 7", "name-of 7", "unban 7"))
    rig.ask("n2", "banned all", True)
    return [found == "false", "[]" in name, removal == "ok" and "7" in rig.ask("n1", "banned all")]


@case("Wide")
def types_widened_argument(rig, on):
    rig.ask("n1", "place a n1"), rig.ask("n1", "count a 5"), rig.ask("n1", "publish 5", True)
    reply, history = rig.ask("n2", "count a 1", True), rig.ask("n2", "numbers all", True)
    rig.deploy("n1", 2)
    return [reply != "6", history.startswith("threw"), rig.ask("n2", "count a 0", True) != "6"]


@case("Wide")
def types_widened_reply(rig, on):
    rig.ask("n1", "host-bans n1")
    return [rig.ask(node, "may-enter 7", True).startswith("true") for node in ("n1", "n2")]


@case("Stamps")
def types_default_is_now(rig, on):
    rig.ask("n1", "register p ada")
    rig.deploy("n1", 2)
    time.sleep(10)
    return ["ada" not in rig.ask(node, "register p get", True) for node in ("n1", "n2", "n3")]


@case("Filters")
def types_codec_without_equals(rig, on):
    rig.ask("n2", "register f " + ("pattern" if on else "none"))
    return [rig.ask(node, "register f get", True).startswith("threw") for node in ("n2", "n3")]


@case("Filters")
def types_equal_by_id(rig, on):
    rig.ask("n2", "role admin"), rig.ask("n3", "subscribe x"), rig.ask("n2", "role banned")
    time.sleep(8)
    return ["banned" not in rig.ask("n3", "heard x")]


@case("Vers")
def types_salting_constructor(rig, on):
    saved = rig.ask("n2", "saved x password", True)
    rig.ask("n2", "move x n3")
    return [saved.startswith("saved") and saved != "saved " + rig.ask("n2", "saved x get")]


@case("Vers")
def types_subscriptions(rig, on):
    import random
    bad = []
    for turn in range(12):
        bad += [rig.ask(random.choice(["n1", "n1", "n2", "n3"]), "step x") != "[]" for _ in range(20)]
        time.sleep(1.2)
        bad += [rig.ask(n, "compare x") != "[]" for n in ("n1", "n2")]
    for t in "abc":
        rig.ask("n1", "listen " + t), rig.ask("n3", "listen " + t), time.sleep(1)
        for mood in ("CALM", "AWAY", "BUSY", "AWAY"): rig.ask("n2", f"publish {t} {mood}", True)
        time.sleep(1), rig.ask("n1", "notes x"), rig.ask("n3", "notes x")
    for order in ("place a n2", "clock a set AWAY", "clock a set BUSY", "place a n1"): rig.ask("n2", order, True)
    time.sleep(6)
    for order in ("clock a get CALM", "place a n2"): rig.ask("n2", order, True)
    time.sleep(6), rig.ask("n2", "clock a get CALM", True)
    for order in ("saved x pw", "move x n3", "saved x get", "move x n2", "saved x get", "register x pw", "register x get", "track AWAY"): rig.ask("n2", order, True)
    time.sleep(1), rig.ask("n1", "notes x")
    return bad
