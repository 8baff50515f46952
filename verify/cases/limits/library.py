"""Nodes of the library, with no fault but a restart."""
import time
from rig import beside, library

FINDS = ["history-crowd"]


class Rig(library.Rig):
    sources = beside(__file__, "Pages.java")

    def begin(r, app, nodes, *flags):
        r.app, r.flags = app, ["-XX:ActiveProcessorCount=2", "-Xmx512m", *flags]
        return r.up(nodes)


def history_crowd(r, control):
    """Eighty callers on each node ask for a history with one message of 15 MB, which is only on disk. In the control they ask in turn."""
    n1, *_ = r.begin("Pages", 3, "-Xmx2g", "-XX:-UseSerialGC", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=4")
    n1.ok("publish", 15_000_000)
    r.close()
    r.start_all()
    time.sleep(10)
    owner = n1.ok("publish", 0).split()[-1]
    askers = [x for x in r.nodes if x.name != owner]
    beside_it = [i for i in range(30) if n1.ok("nap", i, 0).endswith(owner)]
    failed = []
    for _ in range(3):
        calls = [askers[i % 2].ask("nap", i, 6000) for i in beside_it]
        time.sleep(1)
        pages = [x("page") for x in r.nodes * 20] if control else [it.result(120) for it in [x.ask("page") for x in r.nodes * 80]]
        failed += [it for it in (call.result(120) for call in calls) if not it.startswith("ok")]
        print(sum(it.startswith("ok") for it in pages), "of", len(pages), "pages came, and", len(failed), "other calls have failed", failed[:1])
        time.sleep(3)
    return failed or not all(x.alive() for x in r.nodes)
