import time
from rig import beside, library

FINDS = ["share-of-few-hosts"]


class Rig(library.Rig):
    sources, main = beside(__file__, "Hosts.java"), "Hosts"


def share_of_few_hosts(r, control):
    """Two nodes of six declare a kind with 1,200 entities, and one of the two restarts. In the control the cluster has three nodes, and all declare it."""
    r.flags = ["-XX:ActiveProcessorCount=2", "-Dhosts=n1,n2,n3" if control else "-Dhosts=n1,n2"]
    n1, n2, *_ = r.up(3 if control else 6)
    before = n1.ok("places", 1200)
    n2.term()
    n2.start().ok("App.ready")
    time.sleep(60)
    after = n1.ok("places", 1200)
    print(before.split(" ", 2)[2], "before, and a minute after the restart", after.split(" ", 2)[2])
    return int(after.split()[1]) < .7 * int(before.split()[1])
