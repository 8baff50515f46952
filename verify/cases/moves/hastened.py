"""The mail of a move whose next owner exits, or is full. Each case returns true if its bug shows."""
import os, time
from moves.heirs import Rig, done, report

FINDS = ["a-hastened-heir-drops-mail", "an-inheritance-fills-the-budget", "offers-take-the-room-of-an-inheritance"]


def a_hastened_heir_drops_mail(r, control):
    """Entities with a backlog are moved to n2, which then gets SIGTERM. Their jobs are slow there too, but for the control."""
    n1, n2, n3 = r.up(3)
    millis = {"a": 1000, "b": 4000, "c": 9000, "d": 20000}
    sent = {id: 240_000 // each for id, each in millis.items()}
    for id in sent:
        n1.ok("start", id, "n3"), n1.ok("watch", id)
        n1.ok("feed", id, "send", 0, sent[id], millis[id], "n3" if control else "n2,n3", 10)
    for id in sent:
        n1.ask("move", id, "n2")
    began = time.time()
    while n2.alive() and time.time() - began < 160:
        if time.time() - began > int(os.environ.get("AT", 20)) and not hasattr(n2, "asked"):
            n2.asked = n2.p.terminate()
            if os.environ.get("BOTH"): n3.p.terminate()
        for id in sent:
            n1.ok("feed", id, "send", sent[id], sent[id] + 1, 0, "n3", 10)
            sent[id] += 1
        time.sleep(1)
    print("n2 has exited with", n2.p.poll(), "after", round(time.time() - began), "s")
    time.sleep(5)
    for at, node, what in r.events:
        if what.startswith(("START", "DOWN")): print(round(at - began, 1), node, what)
    if n3.alive():
        for id in sent: n1.ask("move", id, "n1")  # Jobs are quick there.
        n3.p.terminate(); n3.p.wait(); time.sleep(8)
    report(r, sent)
    return any(len(done(r, id)) < sent[id] - 3 for id in sent)


def an_inheritance_fills_the_budget(r, control):
    """n2 has two slow entities with full mailboxes, and inherits a third's. All large jobs are offers."""
    r.flags = ["-Dstop=4"]
    n1, n2, n3 = r.up(3)
    places = {"x": "n2", "y": "n2", "a": "n3", "b": "n1"}
    for id, place in places.items():
        n1.ok("start", id, place), n1.ok("watch", id)
        n1.ok("feed", id, "offer", 0, 1, 70_000, "n2" if id in "xy" else place, 10)
    n1.ok("start", "q", "n2"), n1.ok("watch", "q")
    for id, place in places.items():
        r.named(place).ask("feed", id, "offer", 1, 400, 300 if id in "ab" else 0, "n2", 100 if control else 300_000)
    time.sleep(4)
    for id in "ab": n1.ask("move", id, "n2")
    began, k = time.time(), 0
    while time.time() - began < 75:
        n1.ok("feed", "q", "send", k, k + 1, 0, "n2", 20_000); k += 1; time.sleep(.1)
    for at, node, what in r.events:
        if what.startswith(("START", "DOWN")): print(round(at - began, 1), node, what)
    report(r, {**{id: len(r.seen(f"SENT {id} ")) for id in places}, "q": k})
    return any("OVERFLOW" in it for it in r.seen("DOWN"))


def offers_take_the_room_of_an_inheritance(r, control):
    """Four hung entities move to n2, whose own two are offered a burst while the mail crosses. In the control that comes just before."""
    r.flags = ["-Dstop=4"]
    n1, n2, n3 = r.up(3)
    places = {"x": "n2", "y": "n2", "a": "n3", "b": "n1", "c": "n3", "d": "n1"}
    for id, place in places.items():
        n1.ok("start", id, place), n1.ok("watch", id)
        n1.ok("feed", id, "offer", 0, 1, 40_000 if id in "xy" else 99_000, place, 10)
    for id in "abcd": r.named(places[id]).ok("feed", id, "offer", 1, 140, 400, "n2", 300_000)
    burst = lambda: [n2.ask("feed", id, "offer", 1, 140, 0, "n2", 300_000) for id in "xy"]
    if control: burst()
    for id in "abcd": n1.ask("move", id, "n2")
    began = time.time()
    while len(r.seen("DOWN")) < 4 and time.time() - began < 30: time.sleep(.002)
    time.sleep(float(os.environ.get("AFTER", .05)))
    if not control: burst()
    while time.time() - began < (120 if control else 45) and not all(139 in done(r, id) for id in places) and "OVERFLOW" not in str(r.seen("DOWN")): time.sleep(.5)
    for at, node, what in r.events:
        if what.startswith(("START", "DOWN")): print(round(at - began, 2), node, what)
    report(r, dict.fromkeys(places, 140))
    return any("OVERFLOW" in it for it in r.seen("DOWN"))
