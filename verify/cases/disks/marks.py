"""A power cut of chat servers whose disks are ext4 images."""
import glob, json, os, signal, struct, threading, time
from rig.disks import Disked, sh
from rig.operations import JVM, Rig, each, log
from rig.servers import Client, Server

FINDS = ["power-cut-with-marks"]


def until(condition, seconds):
    end = time.time() + seconds
    while not (found := condition()) and time.time() < end:
        time.sleep(.2)
    return found


class OnOwnDisk(Disked, Server):
    pass


def keep_posting(nodes, accepted, going):
    def post(k):
        while going:
            status, text = nodes[k % len(nodes)].http(8180, "POST", f"/v1/rooms/r{k}/posts", {"author": "ci", "text": "hello"})
            accepted.append((f"r{k}", json.loads(text)["position"])) if status == 200 else time.sleep(.1)
    for k in range(20):
        threading.Thread(target=post, args=(k,), daemon=True).start()


def write_back(file):
    """What the kernel does with a dirty page, at a time of its own choosing."""
    descriptor = os.open(file, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def marks_of(node):
    return {it: struct.unpack(">q", open(f"{node.vol}/data/{it}", "rb").read(8))[0] for it in ("logs/JOURNALED", "logs.journaled", "logs/SYNCED", "logs.mark")}


def power_cut_with_marks(r, control):
    """Five nodes lose their power. On three, `logs.journaled` was written back after `logs/JOURNALED`.
    In the control the two were written back in the other order."""
    sh("mount -t tmpfs none /dev/shm")  # The cut empties it, so it must be this case's own.
    r.kind, r.server_jvm = OnOwnDisk, JVM[1:] + ["-Xmx300m"]
    nodes, accepted, going = r.found(5), [], [True]
    nodes[0].api("PUT", "/rooms/r0/members/bob")
    bob = Client(nodes[0], "bob")
    position = bob.wait("live")["position"]
    assert r.well()
    keep_posting(nodes, accepted, going)
    time.sleep(3)
    for node in nodes:
        sh(f"sync -f {node.vol}")
    order = [("logs/SYNCED", "logs.mark"), ("logs/JOURNALED", "logs.journaled")]
    for node in nodes:
        for inside, outside in order:
            for file in (inside, outside) if not control and node.i <= 3 and inside == "logs/JOURNALED" else (outside, inside):
                write_back(f"{node.vol}/data/{file}")
                time.sleep(.05)
    for node in nodes:
        node.p.send_signal(signal.SIGSTOP)
    going.clear()
    each(Disked.cut, nodes), each(Server.kill, nodes), each(Disked.remount, nodes)
    for mark in glob.glob("/dev/shm/troupe-mark*"):
        os.remove(mark)
    log("the power was cut after", len(accepted), "posts;", {node.name: list(marks_of(node).values()) for node in nodes})
    r.start(nodes, secs=30)
    rooms = sorted({room for room, _ in accepted})
    def serving(): return sum(each(lambda room: nodes[0].http(8180, "POST", f"/v1/rooms/{room}/posts", {"author": "ci", "text": "again"})[0] == 200, rooms, 20))
    resumes = until(lambda: serving() == len(rooms), 20)
    log("rooms that take posts:", serving(), "of", len(rooms))
    r.admin("status", at=nodes[0])
    if not resumes:
        r.admin("recover", "--yes", "--wait", "60", at=nodes[0])
        assert all(each(lambda node: node.ready(30), nodes))
    bob = Client(nodes[0], "bob", positions={"r0": position})
    bob.wait("live")
    gaps = [it for it in bob.all("gap") if it["lost"]]
    log("a returning client gets", len(bob.all("post")), "posts, of", sum(room == "r0" for room, _ in accepted), "that were accepted, and the lost gaps", gaps)
    return not resumes or bool(gaps)
