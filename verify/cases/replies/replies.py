"""Replies, callbacks and waits."""
import shutil, time
from rig.versions import case


def asks(rig, orders, senders, holder):
    rig.ask(holder, "place " + holder)
    return [rig.ask(sender, order, True) != "right" for sender in senders for order in orders]


@case("Replies")
def one_reply_in_two_types(rig, on):
    """Both nodes run one version. The control's callee is on the caller's node."""
    return asks(rig, ["job done", "job failed", "front late"] * 2, ["n2"], "n3" if on else "n2")


@case("Replies")
def wildcard_reply_has_old_numbers(rig, on):
    return asks(rig, ["ids plain", "ids super", "ids recipient"], ["n2", "n3"], "n1")


@case("Replies")
def widened_reply_beside_a_pid(rig, on):
    return asks(rig, ["ids plain", "ids listener", "ids nobody"], ["n2", "n3"], "n1")


@case("Callbacks")
def move_drops_a_callback(rig, on):
    return [rig.ask("n2", f"leave {how}{way}{n} {how if on else 'stay'} {way}", True) != "left" for n in range(3) for how in ("move", "stop") for way in ("leave", "chain")]


@case("Callbacks")
def second_save_is_not_answered(rig, on):
    return [rig.ask("n2", f"do a{n} {'twice' if on else 'twice-and-stay'}", True) != "saved 2" for n in range(4)]


@case("Callbacks")
def slow_request_kills_a_handler(rig, on):
    """The handler has no join. It waits for a server in its own JVM."""
    return [rig.ask("n2", f"do {how}{n} {how} {7 if on else 3}", True) != "saved" for n, how in enumerate(("http", "http", "call", "http-alone"))]


@case("Filters")
def set_of_coded_parts_is_refused(rig, on):
    return [not rig.ask("n2", f"{where} {how} {how}", True).startswith("saved") for where in ("saved", "register") for how in (("set", "map") if on else ("list",))]


@case("Waits")
def joins_of_a_save(rig, on):
    """Each way to wait must end, in an answer or in a crash."""
    return ["TIMEOUT" in rig.ask("n2", "wait all,get,any,compose,second,callback,sent,bridge" if on else "wait own")]


@case("Waits")
def native_waits(rig, on):
    return [int(rig.ask("n2", f"native {count}").split()[0]) > 1000 for count in (1, 4, 16, 64, 200) * 2]


@case("Odd")
def odd_defaults(rig, on):
    rig.ask("n2", "place n2")
    return [rig.ask("n1", "show " + name, True).startswith("threw") for name in "Wrapped Nested Built Sorted Derived Generic Record Wide Entries InJava".split()]


@case("Where")
def where_is(rig, on):
    return [rig.ask("n2", "where " + how, True).startswith("threw") for how in "stopped idle dormant crashing slow own".split()]


@case("Where")
def revival_after_all_die(rig, on):
    """600 entities run and 600 have ended. All nodes are killed, and with the trigger one loses its disk."""
    rig.ask("n2", "fill 1200"); time.sleep(3); rig.close()
    if on: shutil.rmtree(rig.out + "/c/n3/data")
    rig.start(n1=1, n2=2, n3=2); time.sleep(15)
    counts = [rig.ask(n, "count all").split() for n in rig.nodes]
    return [sum(int(c[0]) for c in counts) != 600, any(int(c[1]) for c in counts)]
