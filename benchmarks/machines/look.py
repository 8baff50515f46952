#!/usr/bin/env python3
"""Runs a row of the gate on one machine with the samplers of watch.py, and says in a page what happened.

    look.py run FOLDER ROW|WORKLOAD [FIELD=JSON...] [OPTION...]   the options are those of `bin/tidewire bench`, --tenth and --unprivileged
    look.py summary FOLDER                   figures, the audit's reasons, the seconds, cores by thread, warnings
    look.py frames FOLDER FROM TO [THREADS [FRAME]]   where those threads' samples lie, or those below a frame
    look.py innermost FOLDER FROM TO [THREADS [FRAME]]   the same, by the innermost frames
    look.py log FOLDER [PATTERN]             the nodes' lines, each kind once

It runs the tree of the working directory. series.py reads the folder's `results` too. If ASYNC_PROFILER names
libasyncProfiler.so, node 0 is profiled. WATCH=off leaves out both agents, which take about 0.1 cores of a node.
"""
import argparse
import collections
import datetime
import itertools
import json
import os
import re
import runpy
import subprocess
import sys
import threading
import time
from pathlib import Path

import watch
from profiles import tidy
from samples import Run, lines, percentile
from series import short

GATE = runpy.run_path(str(watch.ROOT / "bin/gate"))
WINDOW_SECONDS = 2
LOOPS = r"Worker\.(?!sleep|wake).*|ProtocolThread\.(loop|run)|Carriers\..*"


class NodeWatcher(watch.Watcher):
    """Follows one node of a local run. It has no echo, and its machine's totals are those of all nodes."""

    def __init__(self, folder, index):
        folder.mkdir(parents=True, exist_ok=True)
        self.stem, self.data, self.pid, self.index = folder / f"machine{index}", folder, None, index
        Path(f"{self.stem}.log").write_text(f"{time.time():.3f} Watched\n")
        self.jdk = subprocess.check_output(["bash", "-c", 'source "$0" && echo "$JAVA_HOME"', watch.ROOT / "bin/common.sh"], text=True).strip()
        threading.Thread(target=self.sample, daemon=True).start()

    def attach(self):
        if os.environ.get("WATCH") == "off":
            return
        agents = {self.build_agent(): self.stem} if self.index < 2 else {}
        if self.index == 0 and (profiler := os.environ.get("ASYNC_PROFILER")):
            Path(f"{self.stem}.profile").mkdir(exist_ok=True)
            agents[profiler] = f"start,event=cpu,interval=10ms,threads,collapsed,loglevel=error,loop={WINDOW_SECONDS}s,file={self.stem}.profile/%t.txt"
        for agent, options in agents.items():
            subprocess.run([f"{self.jdk}/bin/jcmd", str(self.pid), "JVMTI.agent_load", agent, f'"{options}"'], capture_output=True)


def nodes_of(folder):
    """The process of each node that runs in the folder."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if words[0].endswith("/java") and "node" in words and f"--out={folder}/results" in words:
            found.update((int(word[len("--index="):]), int(process.name)) for word in words if word.startswith("--index="))
    return found


def run(folder, row, words):
    name, cpus, changes, _ = GATE["ROWS"].get(row, (row, None, {}, {}))
    fields = {word.partition("=")[0]: json.loads(word.partition("=")[2]) for word in words if re.match(r"\w+=", word)}
    spec = {"duration_s": 30, **json.loads((watch.ROOT / "workloads" / f"{name}.json").read_text()), **changes, **fields}
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--cpus", default=cpus)
    GATE["add_surroundings"](parser)
    args, options = parser.parse_known_args([word for word in words if not re.match(r"\w+=", word)])
    if args.cpus:
        options.append(f"--cpus={args.cpus}")
    folder.mkdir(parents=True)
    workload, out = folder / "workload.json", folder / "out"
    workload.write_text(json.dumps(spec))
    (folder / "results").symlink_to(out / "results")
    java = [f"-Xlog:gc,safepoint:file={folder}/gc-{{node}}-%p:timemillis:filecount=0", "-Xlog:async",
            "-XX:+EnableDynamicAgentLoading", "-XX:+UnlockDiagnosticVMOptions", "-XX:+DebugNonSafepoints"]
    watchers = {}
    with open(folder / "progress", "w") as progress:
        bench = subprocess.Popen([*GATE["surroundings"](row, spec, args.cpus, args), "bin/tidewire", "bench", workload, "--durable", "--out", out, *options, *("-J" + it for it in java)],
                                 stdout=subprocess.DEVNULL, stderr=progress)
        while bench.poll() is None and not (out / "report.json").exists():
            time.sleep(2)
            if "Auditing" in (folder / "progress").read_text():
                break  # Nodes that read back are not part of the run.
            for index, pid in nodes_of(out).items():
                watcher = watchers[index] = watchers.get(index) or NodeWatcher(out / "results", index)
                if watcher.pid != pid:
                    watcher.pid = pid
                    threading.Timer(3, watcher.attach).start()
        bench.wait()
    for log in folder.glob("gc-n*"):
        _, node, pid = log.name.split("-")
        log.rename(out / "results" / f"machine{node[1:]}.gc-{pid}")


def figures(folder, spec):
    if not (folder / "out/report.json").exists():
        print("No report:", (folder / "progress").read_text()[-700:])
        return
    report = json.loads((folder / "out/report.json").read_text())
    found = {"p50_ms": report["latency_ms"]["p50"], **GATE["figures"](report, spec), "write_p99_ms": report.get("write_p99_ms"), "above_capacity": report["above_capacity_in_calm"]}
    print(f"{folder.name}, seed {spec['seed']}: {'passed' if report['passed'] else 'FAILED'};", ", ".join(f"{key} {short(value)}" for key, value in found.items() if value))
    for line in filter(None, [*report["violations"][:5], report.get("read_back")]):
        print("!", str(line)[:260])


def phases(spec):
    """The calm before the first event, and the ten seconds after it, of which a kill's first two pass in silence."""
    first = min((event["at_s"] for event in spec.get("events", [])), default=None)
    return [(0, spec["duration_s"])] if first is None else [(min(0, first - 5), first - 2), (first + 2, first + 10)]


def seconds(recorded, spec):
    step = max(1, round(spec["duration_s"] / 24))
    spans = [(start, start + step) for start in range(0, int(spec["duration_s"]), step)]
    counts = [sum((it.latencies("ACCEPTED", *span) for it in recorded.machines), collections.Counter()) for span in spans]
    print(f"each {step} s, accepted p99:", *(round((percentile(it, 0.99) or 0) / 1000) for it in counts))
    setbacks = [sum(it.series["setbacks"].get(second, 0) for it in recorded.machines for second in range(*span)) for span in spans]
    if any(setbacks):
        print("set back:", *map(short, setbacks))


def cores(recorded, spec):
    struck = {node for event in spec.get("events", []) if event["kind"] in ("kill", "drain") for node in event["nodes"]}
    machines = [it for it in recorded.machines if it.index not in struck and it.index < spec["nodes"]]
    for span in phases(spec):
        used = collections.Counter()
        for machine in machines:
            for name in [name for name in machine.series if name.startswith("run.")]:
                used[name[len("run."):][:9].replace("ForkJoinP", "workers")] += (machine.mean(name, *span) or 0) / len(machines)
        pauses = [millis for it in machines for at, millis in it.pauses if span[0] <= at < span[1]] or [0]
        queued = sum(it.mean(name, *span) or 0 for it in machines for name in list(it.series) if name.startswith("runq.")) / len(machines)
        print(f"{span[0]}-{span[1]} s: {used.total():.2f} cores:", *(f"{name} {share:.2f}".replace(" 0.", " .") for name, share in used.most_common(11) if share >= 0.02),
              f"| waiting for a core {queued:.1f}; stopped {sum(pauses) / len(machines) / (span[1] - span[0]):.0f} ms/s, max {max(pauses):.0f}; steal {machines[0].mean('cpu.steal', *span) or 0:.1f}")


def log(folder, pattern="WARN|ERROR", most=30, width=330):
    """Lines that differ only in their numbers are of one kind. The first of each is shown, with its second."""
    origin = datetime.datetime.fromtimestamp(Run(folder / "results").machines[0].origin)
    kinds = collections.defaultdict(list)
    for file in folder.glob("out/*/log"):
        for line in lines(file):
            if re.search(pattern, line) and (match := re.match(r"(\d\d:\d\d:\d\d\.\d+) +\w+ +(.*)", line)):
                at = (datetime.datetime.combine(origin, datetime.time.fromisoformat(match[1])) - origin).total_seconds()
                kinds[re.sub(r"\S*\d\S*", "", match[2])[:70]].append((at, file.parent.name, match[2]))
    for alike in sorted(kinds.values(), key=len, reverse=True)[:most]:
        at, node, text = min(alike)
        print(f"{len(alike)}x {at:.1f}..{max(alike)[0]:.0f}s {node} {text[:width]}")


def summary(folder):
    spec = json.loads((folder / "workload.json").read_text())
    figures(folder, spec)
    recorded = Run(folder / "results")
    seconds(recorded, spec)
    cores(recorded, spec)
    log(folder, most=4, width=110)


def profile(folder, start, end, threads, below):
    """The cores of each stack of the project's methods, and of each innermost frame."""
    machine = Run(folder / "results").machines[0]
    files = [file for file in Path(f"{machine.folder}/machine0.profile").glob("*.txt")
             if start <= datetime.datetime.strptime(file.stem, "%Y%m%d-%H%M%S").timestamp() + WINDOW_SECONDS / 2 - machine.origin < end]
    stacks, leaves = collections.Counter(), collections.Counter()
    for stack, _, count in (line.rpartition(" ") for file in files for line in lines(file)):
        thread, *path = tidy(stack)
        thread = re.sub(r"troupe-|[][]", "", thread).replace("ForkJoinPool-worker", "workers")
        names = [re.sub(r".*[/$](?=\w+\.)", "", frame.replace("lambda$", "")) for frame in path]
        ours = [name for name, frame in zip(names, path) if frame.startswith("dev/troupe") and not re.fullmatch(LOOPS, name)]
        if below:
            ours = list(itertools.dropwhile(lambda name: not re.search(below, name), ours))
        if re.search(threads, thread) and (ours or not below):
            share = int(count) / 100 / WINDOW_SECONDS / len(files)
            stacks[tuple(ours) if below else (thread, *ours)] += share
            leaves[names[-1] if names else thread] += share
    return stacks, leaves


def innermost(folder, start, end, threads="", below=None):
    stacks, leaves = profile(folder, start, end, threads, below)
    ours = collections.Counter()
    for stack, share in stacks.items():
        ours[stack[-1]] += share
    print(f"Node 0, {start}-{end} s, in hundredths of a core: {stacks.total() * 100:.0f}")
    for title, shares in ("self", leaves), ("with what it calls outside the project", ours):
        print(title + ":", ", ".join(f"{name[:30]} {share * 100:.1f}" for name, share in shares.most_common(34)))


def frames(folder, start, end, threads="", below=None, room=1900):
    """A tree of the largest branches that fit. It skips a frame that adds nothing."""
    stacks, _ = profile(folder, start, end, threads, below)
    least = stacks.total() / 200
    while len(text := branches(stacks, least)) > room:
        least *= 1.1
    print(f"Node 0, {start}-{end} s, in hundredths of a core: {stacks.total() * 100:.0f}\n{text}")


def branches(stacks, least, is_top=True):
    groups = collections.defaultdict(collections.Counter)
    for stack, share in stacks.items():
        if stack:
            groups[stack[0]][stack[1:]] += share
    parts = []
    for name, rest in sorted(groups.items(), key=lambda group: -group[1].total()):
        if rest.total() >= least:
            following = collections.Counter()
            for stack, share in rest.items():
                following[stack[:1]] += share
            heir, most = following.most_common(1)[0]
            inner = branches(rest, least, False)
            is_passage = not is_top and heir and most > 0.8 * rest.total() and most >= least
            parts.append(inner if is_passage else f"{name} {rest.total() * 100:.0f}" + (f"({inner})" if inner else ""))
    return ("\n" if is_top else " ").join(parts)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["run", place, row, *rest]:
            run(Path(place).resolve(), row, rest)
            summary(Path(place))
        case ["summary", place]:
            summary(Path(place))
        case ["frames", place, first, last, *rest]:
            frames(Path(place), int(first), int(last), *rest)
        case ["innermost", place, first, last, *rest]:
            innermost(Path(place), int(first), int(last), *rest)
        case ["log", place, *rest]:
            log(Path(place), *rest)
        case _:
            sys.exit(__doc__)
