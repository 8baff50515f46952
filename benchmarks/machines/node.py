#!/usr/bin/env python3
"""Runs one node of a workload on a test machine, and does this machine's part of its kills and cuts on time.

    node.py WORKLOAD INDEX HOST:PORT,... [OPTION...]

The options go to `bin/tidewire node`. It needs root and nft, and drops packets to and from PORT only.
"""
import datetime
import json
import os
import socket
import subprocess
import sys
import threading
import time

path, index, addresses = sys.argv[1], int(sys.argv[2]), sys.argv[3].split(",")
with open(path) as file:
    workload = json.load(file)
port = addresses[index].rsplit(":", 1)[1]
hosts = [socket.gethostbyname(address.rsplit(":", 1)[0]) for address in addresses]


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def cut(table, others):
    """Dropping only what arrives keeps it silent: a sender would notice a drop on its own machine."""
    sources = ", ".join(hosts[other] for other in others)
    rules = "".join(f"ip saddr {{ {sources} }} tcp {end} {port} drop\n" for end in ("sport", "dport"))
    nft(f"table ip {table} {{ chain cut {{ type filter hook input priority 0\n{rules}}}\n}}\n")


def unheard(event):
    """The nodes whose packets no longer reach this one."""
    if event["kind"] == "kill":
        if not event.get("silent"):
            return []
        return [n for n in range(len(hosts)) if n != index] if index in event["nodes"] else event["nodes"]
    mine = next((n for n, side in enumerate(event["sides"]) if index in side), None)
    sides = [] if mine is None else event["sides"][:mine] + ([] if event.get("one_way") else event["sides"][mine + 1:])
    return [node for side in sides for node in side]


def carry_out(table, event, origin):
    time.sleep(max(0, origin + event["at_s"] - time.time()))
    if unheard(event):
        cut(table, unheard(event))
    if event["kind"] == "kill" and index in event["nodes"]:
        node.kill()
    print(f"{event['kind']} at {time.time() - origin:.3f} s", flush=True)
    if event["kind"] == "partition" and unheard(event):
        time.sleep(max(0, origin + event["at_s"] + event["for_s"] - time.time()))
        nft(f"delete table ip {table}\n")
        print(f"heal at {time.time() - origin:.3f} s", flush=True)


events = workload.get("events", [])
if any(event["kind"] in ("pause", "reset", "join") or "restart_after_s" in event for event in events):
    sys.exit("This script does no pauses, resets, joins or restarts; do those yourself")
faults = {f"troupe{n}": event for n, event in enumerate(events) if event["kind"] in ("kill", "partition")}
command = os.path.join(os.path.dirname(__file__), "../../bin/tidewire")
node = subprocess.Popen(
    [command, "node", path, f"--index={index}", f"--addresses={sys.argv[3]}", *sys.argv[4:]],
    stdout=subprocess.PIPE, text=True)
try:
    for line in node.stdout:
        print(line, end="", flush=True)
        if line.startswith('{"line":"Ready"'):
            start = datetime.datetime.fromisoformat(json.loads(line)["start"]).timestamp()
            for name, fault in faults.items():
                arguments = name, fault, start + workload.get("warmup_s", 15)
                threading.Thread(target=carry_out, args=arguments, daemon=True).start()
finally:
    node.terminate()
    for name in faults:
        nft(f"table ip {name}\ndelete table ip {name}\n")
sys.exit(node.wait() != 0)
