#!/usr/bin/env python3
"""What a Linux machine and one JVM on it spend: usage.py INTERFACE PID SECONDS prints one JSON line."""
import collections
import glob
import json
import os
import re
import sys
import time

TICKS = os.sysconf("SC_CLK_TCK")


def read(path):
    with open(path) as file:
        return file.read()


def totals(interface, pid):
    cpu = [int(ticks) for ticks in read("/proc/stat").split()[1:8]]
    counts = collections.Counter(machine_cores=(sum(cpu) - cpu[3] - cpu[4]) / TICKS)
    for name, counter in ("packets_out", "tx_packets"), ("packets_in", "rx_packets"), ("bytes_out", "tx_bytes"):
        counts[name] = int(read(f"/sys/class/net/{interface}/statistics/{counter}"))
    for path in [f"/proc/{pid}/stat"] + glob.glob(f"/proc/{pid}/task/*/stat"):
        try:
            name, fields = re.match(r"\d+ \((.*)\) (.*)", read(path)).groups()
        except OSError:
            continue  # The thread has ended.
        key = "thread " + re.sub(r"[-#\d]+$", "", name) if "task" in path else "jvm_cores"
        counts[key] += sum(map(int, fields.split()[11:13])) / TICKS
    return counts


interface, pid, seconds = sys.argv[1], sys.argv[2], float(sys.argv[3])
before = totals(interface, pid)
time.sleep(seconds)
rates = {key: round(total / seconds, 3) for key, total in (totals(interface, pid) - before).items()}
print(json.dumps({key: rate for key, rate in rates.items() if rate >= 0.002}))
