"""Each case returns true if its bug shows."""
import time
from rig import beside, library

FINDS = ["exit-drops-a-backlog", "offers-overflow-a-small-mailbox"]


class Rig(library.Rig):
    sources, main = beside(__file__, "Backlog.java", "Bounds.java"), "Backlog"


def exit_drops_a_backlog(r, control):
    """A node gets SIGTERM while its entities have minutes of jobs, and more keep coming. In the control the jobs take no time."""
    n1, _, n3 = r.up(3)
    shapes = {"slow": (200, 1000, 10), "many": (40_000, 10, 10), "heavy": (600, 1000, 100_000)}
    sent = {}
    for id, (jobs, millis, size) in shapes.items():
        n1.ok("start", id)
        n1.ok("send", id, 0, jobs, 0 if control else millis, size)
        sent[id] = jobs
    time.sleep(2)
    n3.p.terminate()
    began = time.time()
    while n3.alive():
        assert time.time() - began < 150
        for id, (_, millis, _) in shapes.items():
            more = 2000 // millis
            n1.ok("send", id, sent[id], sent[id] + more, 0 if control else millis, 10)
            sent[id] += more
        time.sleep(1)
    print(f"the node exited after {time.time() - began:.0f} s")
    time.sleep(10)
    done = {id: [int(it.split()[2]) for it in r.seen(f"DONE {id} ")] for id in shapes}
    for id in shapes:
        print(f"{id}: {len(done[id])} of {sent[id]} jobs were done,", "in order" if done[id] == sorted(set(done[id])) else "NOT in order")
    return any(done[id] != list(range(sent[id])) for id in shapes)


def offers_overflow_a_small_mailbox(r, control):
    """With no fault, threads offer to a local process whose mailbox takes 4 to 16 messages. In the control one thread does."""
    r.app, r.flags = "Bounds", ["-Xmx512m", "-XX:ActiveProcessorCount=3"]
    n1, *_ = r.up(3)
    ends = {limit: n1("local", limit, 1 if control else 200, 8) for limit in (4, 6, 8, 16)}
    print(ends)
    return any("OVERFLOW" in it for it in ends.values())
