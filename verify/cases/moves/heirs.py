"""The mail of entities that are cut short in a move. Each case returns true if its bug shows."""
import time
from rig import beside, library

FINDS = ["inherited-offers-overflow", "an-inheritance-overflows-its-successor", "a-next-owner-that-exits-drops-mail"]


class Rig(library.Rig):
    sources, main = beside(__file__, "Heirs.java"), "Heirs"


def done(r, id):
    return [int(it.split()[2]) for it in r.seen(f"DONE {id} ")]


def report(r, sent):
    for id, jobs in sent.items():
        did = done(r, id)
        print(f"{id}: {len(did)} of {jobs} done,", "in order;" if did == sorted(set(did)) else "NOT in order;", [it.split(" ", 2)[2] for it in r.seen(f"START {id} ") + r.seen(f"DOWN {id} ")])


def inherited_offers_overflow(r, control):
    """Hung entities that are fed only by offers move to a node that has a slow entity of its own. In the control their jobs are small."""
    r.flags = ["-Dstop=4"]
    n1, *_ = r.up(4)
    places = {"slow": "n2", "a": "n3", "b": "n3", "c": "n1", "d": "n1", "e": "n4", "f": "n4"}
    for id, place in places.items():
        n1.ok("start", id, place), n1.ok("watch", id)
        n1.ok("feed", id, "offer", 0, 1, 25_000 if id == "slow" else 99_000, place, 10)
    for id, place in places.items():
        r.named(place).ask("feed", id, "offer", 1, 400, 25, "n1,n2,n3", 100 if control else 300_000)
    time.sleep(3)
    for id in "abcdef":
        n1.ask("move", id, "n2")
    end = time.time() + 90
    while time.time() < end and not all(399 in done(r, id) for id in places):
        time.sleep(.5)
    report(r, dict.fromkeys(places, 400))
    return any("OVERFLOW" in it for it in r.seen("DOWN"))


def a_next_owner_that_exits_drops_mail(r, control):
    """Entities with two minutes of jobs are moved to n2, which then gets SIGTERM. In the control it stays."""
    n1, n2, n3 = r.up(3)
    sent = {"a": 0, "b": 0}
    def feed(jobs, millis):
        for id in sent:
            n1.ok("feed", id, "send", sent[id], sent[id] + jobs, millis, "n3", 10)
            sent[id] += jobs
    for id in sent:
        n1.ok("start", id, "n3"), n1.ok("watch", id)
    feed(130, 1000)
    for id in sent:
        n1.ask("move", id, "n2")
    began = time.time()
    while time.time() - began < 145:
        if time.time() - began > 20 and not control and not hasattr(n2, "asked"):
            n2.asked = n2.p.terminate()
        feed(2, 0)
        time.sleep(1)
    time.sleep(3)
    print("n2 has exited with", n2.p.poll())
    report(r, sent)
    return any(len(done(r, id)) < sent[id] for id in sent)


def an_inheritance_overflows_its_successor(r, control):
    """A hung entity with 120 MB of mail is moved, and 60 MB more are sent meanwhile. In the control it has half as much."""
    r.flags = ["-Dstop=8"]
    n1, *_ = r.up(3)
    old = 200 if control else 410
    n1.ok("start", "a", "n3"), n1.ok("watch", "a")
    n1.ok("feed", "a", "send", 0, 1, 99_000, "n3", 10)
    n1.ok("feed", "a", "offer", 1, 200, 0, "n3", 300_000)
    for i in range(200, old):
        n1.ok("feed", "a", "send", i, i + 1, 0, "n3", 300_000), time.sleep(.01)
    n1.ask("move", "a", "n2")
    time.sleep(5)
    n1.ok("feed", "a", "offer", old, old + 215, 0, "n3", 300_000)
    time.sleep(16)
    report(r, {"a": old + 215})
    return len(done(r, "a")) < old + 214
