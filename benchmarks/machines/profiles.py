#!/usr/bin/env python3
"""Packs and reads the profiles that watch.py keeps.

    profiles.py pack FOLDER                      on each machine: one small file, machineN.stacks
    profiles.py show FOLDER FROM TO [NODE...]    collapsed stacks between those seconds of the run
"""
import collections
import datetime
import gzip
import json
import re
import sys
from pathlib import Path

from samples import Run
from watch import PROFILE_SECONDS

GLUE = re.compile(r"\$\$Lambda|^java/lang/invoke/|ScopedValue|^jdk/internal/foreign/|^java/lang/Thread\.run")


def tidy(stack):
    thread, *frames = stack.split(";")
    return (re.sub(r" tid=\d+|-n\d+|[-#]\d+", "", thread), *(frame for frame in frames if not GLUE.search(frame)))


def pack(folder):
    frames, stacks, known, windows = {}, {}, {}, []
    for file in sorted(folder.glob("*.txt")):
        counts = collections.Counter()
        for stack, _, count in (line.rpartition(" ") for line in file.read_text(errors="replace").split("\n")[:-1]):
            if stack not in known:
                known[stack] = stacks.setdefault(tuple(frames.setdefault(it, len(frames)) for it in tidy(stack)), len(stacks))
            counts[known[stack]] += int(count)
        windows.append([datetime.datetime.strptime(file.stem, "%Y%m%d-%H%M%S").timestamp(), list(counts.items())])
    packed = json.dumps({"frames": list(frames), "stacks": list(stacks), "windows": windows}, separators=(",", ":"))
    folder.with_suffix(".stacks").write_bytes(gzip.compress(packed.encode(), 6))


class Profile:
    def __init__(self, machine):
        file = machine.file("stacks")
        self.packed = json.loads(gzip.decompress(file.read_bytes())) if file.exists() else {"windows": []}
        self.origin = machine.origin

    def between(self, start, end):
        """The count of each stack, in the windows whose middle lies between those seconds."""
        counts = collections.Counter()
        for began, window in self.packed["windows"]:
            if start <= began + PROFILE_SECONDS / 2 - self.origin < end:
                counts.update(dict(window))
        return {";".join(self.packed["frames"][it] for it in self.packed["stacks"][stack]): count for stack, count in counts.items()}


def show(folder, start, end, nodes):
    counts = collections.Counter()
    for machine in Run(folder).machines:
        if not nodes or machine.index in nodes:
            counts.update(Profile(machine).between(start, end))
    for stack, count in counts.most_common():
        print(stack, count)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["pack", results]:
            for it in Path(results).glob("machine*.profile"):
                pack(it)
        case ["show", results, first, last, *numbers]:
            show(results, float(first), float(last), list(map(int, numbers)))
        case _:
            sys.exit(__doc__)
