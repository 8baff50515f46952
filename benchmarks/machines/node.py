#!/usr/bin/env python3
"""Runs one node of a workload on a test machine, and does this machine's part of its faults on time.

    node.py WORKLOAD INDEX HOST:PORT,... [OPTION...]

The options go to `bin/tidewire node`. It needs root, nft and ss, and touches only packets to and from PORT.
A node that joins later must be told when the others started: give all of them --start.
It also records what the machine does (watch.py), unless WATCH=off.
"""
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

from samples import unix_time
from watch import Watcher

path, index, addresses = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(",")
with open(path) as file:
    workload = json.load(file)
port = addresses[index].rsplit(":", 1)[1]
hosts = [socket.gethostbyname(address.rsplit(":", 1)[0]) for address in addresses]


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def drop(table, others, conditions):
    """Dropping only what arrives keeps it silent: a sender would notice a drop on its own machine."""
    rules = "".join(f"ip saddr {hosts[other]} {condition} drop\n" for other in others for condition in conditions)
    sources = ", ".join(hosts[other] for other in others)
    jumps = "".join(f"ip saddr {{ {sources} }} tcp {end} {port} jump harm\n" for end in ("sport", "dport"))
    nft(f"table ip {table} {{\nchain harm {{\n{rules or 'drop'}\n}}\n"
        f"chain arriving {{ type filter hook input priority 0\n{jumps}}}\n}}\n")


def harms(event):
    """Which of a degraded node's packets are lost. Each receiver takes an even share of its rate."""
    loss = [f"numgen random mod 100 < {event['loss_percent']}"] if "loss_percent" in event else []
    rate = max(1, round(event.get("mbit_s", 0) * 1e6 / 8 / max(1, len(hosts) - 1)))
    return loss + ([f"limit rate over {rate} bytes/second burst 64 kbytes"] if "mbit_s" in event else [])


def unheard(event):
    """The nodes whose packets no longer reach this one, or not all of them."""
    if event["kind"] == "degrade":
        return [node for node in event["nodes"] if node != index and harms(event)]
    if event["kind"] == "kill":
        if not event.get("silent"):
            return []
        return [n for n in range(len(hosts)) if n != index] if index in event["nodes"] else event["nodes"]
    mine = next((n for n, side in enumerate(event["sides"]) if index in side), None)
    sides = [] if mine is None else event["sides"][:mine] + ([] if event.get("one_way") else event["sides"][mine + 1:])
    return [node for side in sides for node in side]


def option(name):
    """The value of one of the options for the node, if it is given."""
    words = [part for word in options for part in word.split("=", 1)]
    return words[words.index(name) + 1] if name in words else None


def sleep_until(second):
    time.sleep(max(0, origin + second - time.time()))


def pinning():
    cores = sorted(os.sched_getaffinity(0))[:workload.get("cores_per_node")]
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def java_options():
    """The heap is as `bin/tidewire bench` would set it, unless JAVA_OPTS says otherwise."""
    heap = round(0.6 * workload["memory_mib_per_node"]) if "memory_mib_per_node" in workload else 4096
    is_large = workload.get("users_per_node", 66_667) >= 20_000
    fixed = f"-Xms{heap}m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages" if is_large else ""
    given = os.environ.get("JAVA_OPTS", "")
    return f"-XX:+ExitOnOutOfMemoryError {watcher.java_options() if watcher else ''} {'' if '-Xmx' in given else f'-Xmx{heap}m {fixed}'} {given}"


def launch():
    """Starts the node. Once the start of the run is known, it is told, and so joins in mid-run."""
    global node
    when = [] if start is None or option("--start") else [f"--start={start}"]
    node = subprocess.Popen(
        [*pinning(), command, "node", path, f"--index={index}", f"--addresses={sys.argv[3]}", *options, *when],
        stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env={**os.environ, "JAVA_OPTS": java_options()})
    if watcher:
        watcher.pid = node.pid
    threading.Thread(target=echo, args=(node,), daemon=True).start()


def echo(process):
    global start
    for line in process.stdout:
        print(line, end="", flush=True)
        if watcher:
            watcher.note(line)
        if line.startswith('{"line":"Ready"'):
            start = json.loads(line)["start"]


def restore_disk(kind):
    data = option("--data")
    if kind != "kept":
        shutil.rmtree(data)
    if kind == "old":
        os.rename(data + ".old", data)


def back_up_disk():
    """The node stands still meanwhile, so that the copy is of one moment."""
    node.send_signal(signal.SIGSTOP)
    try:
        shutil.copytree(option("--data"), option("--data") + ".old")
    finally:
        node.send_signal(signal.SIGCONT)


def share_out_cores(second):
    """The node gets the fewest cores that any event leaves it then. The second pass finds threads that began in the first."""
    limits = [event["cores"] for event in events if "cores" in event and index in event["nodes"] and event["at_s"] <= second < event["at_s"] + event["for_s"]]
    cores = sorted(os.sched_getaffinity(0))[:min(limits + [workload.get("cores_per_node", os.cpu_count())])]
    for _ in range(2):
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def carry_out(table, event):
    kind, mine = event["kind"], index in event.get("nodes", [])
    if mine and event.get("disk") == "old":
        sleep_until(min(0, event["at_s"] - 1))
        back_up_disk()
    sleep_until(event["at_s"])
    is_cut = kind in ("kill", "partition", "degrade") and unheard(event)
    if is_cut:
        tables.add(table)
        drop(table, unheard(event), harms(event))
    if mine and kind in ("kill", "pause"):
        node.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
    if mine and kind == "reset":
        subprocess.run(["ss", "--kill", "--tcp", f"( sport = :{port} or dport = :{port} )"], stdout=subprocess.DEVNULL)
    if mine and "cores" in event:
        share_out_cores(event["at_s"])
    print(f"{kind} at {time.time() - origin:.3f} s", flush=True)

    lasts = event.get("for_s", event.get("restart_after_s"))
    if lasts is None:
        return
    sleep_until(event["at_s"] + lasts)
    if is_cut:
        nft(f"delete table ip {table}\n")
    if mine and "cores" in event:
        share_out_cores(event["at_s"] + lasts)
    if mine and kind == "pause":
        node.send_signal(signal.SIGCONT)
    if mine and kind in ("kill", "drain"):
        node.wait()
        restore_disk(event.get("disk", "kept"))
        launch()
    print(f"end of the {kind} at {time.time() - origin:.3f} s", flush=True)


def joins_at():
    """When this node joins, unless it is there from the start."""
    nodes = workload["nodes"]
    for event in events:
        if event["kind"] == "join" and nodes <= index < nodes + event["count"]:
            return event["at_s"]
        nodes += event["count"] if event["kind"] == "join" else 0


options = sys.argv[4:]
is_reading = any(it.startswith(("--read-back", "--read-rooms")) for it in options)
events = [] if is_reading else sorted(workload.get("events", []), key=lambda event: event["at_s"])
faults = {f"troupe{n}": event for n, event in enumerate(events)
          if event["kind"] in ("kill", "partition", "degrade", "pause", "reset", "drain")}
command = os.path.join(os.path.dirname(__file__), "../../bin/tidewire")
start, node, tables = option("--start"), None, set()
failures = []
threading.excepthook = lambda failure: (failures.append(failure), threading.__excepthook__(failure))
signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped"))  # So that its cuts are undone.
if joins_at() is not None and start is None:
    sys.exit("This node joins later, so it needs --start")
samples = os.path.join(option("--out"), "restart") if is_reading else option("--out")
watcher = None if os.environ.get("WATCH") == "off" else Watcher(samples, index, addresses, option("--data"))
try:
    if joins_at() is None:
        launch()
    while start is None and node.poll() is None:
        time.sleep(0.05)
    if start is not None:
        origin = unix_time(start) + workload.get("warmup_s", 15)
        threads = [threading.Thread(target=carry_out, args=fault, daemon=True) for fault in faults.items()]
        for thread in threads:
            thread.start()
        if joins_at() is not None:
            sleep_until(joins_at())
            launch()
        for thread in threads:
            thread.join()
    node.wait()
finally:
    if node:
        node.terminate()
    if watcher:
        watcher.close()
    for name in list(tables):
        nft(f"table ip {name}\ndelete table ip {name}\n")
stays_dead = any(event["kind"] == "kill" and index in event["nodes"] and "restart_after_s" not in event for event in events)
sys.exit(bool(failures) or node.wait() != (-signal.SIGKILL if stays_dead else 0))
