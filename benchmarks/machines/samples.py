"""Reads what the nodes and watch.py wrote. Times are seconds from the end of the warm-up."""
import base64
import collections
import datetime
import functools
import json
import re
import struct
import zlib
from pathlib import Path

DEFAULTS = {"users_per_node": 66_667, "rooms_per_node": 16_667}  # As in workloads/README.md.


def lines(file):
    """Without the last, if a kill has cut it short."""
    return file.read_text(errors="replace").split("\n")[:-1] if file.exists() else []


def histogram(text):
    """The count of each value, from HdrHistogram's compressed V2 encoding."""
    data = zlib.decompress(base64.b64decode(text)[8:])
    _, length, _, digits, _, _, _ = struct.unpack(">iiiiqqd", data[:40])
    half = 1 << (2 * 10 ** digits - 1).bit_length() - 1
    counts, index, word, shift = collections.Counter(), 0, 0, 0
    for byte in data[40:40 + length]:
        word, shift = word | (byte & 127) << shift, shift + 7
        if byte < 128:
            count, word, shift = word >> 1 ^ -(word & 1), 0, 0
            if count > 0:
                counts[index if index < 2 * half else (index % half + half) << index // half - 1] = count
            index += -count if count < 0 else 1
    return counts


def percentile(counts, share):
    left = share * sum(counts.values())
    for value in sorted(counts):
        left -= counts[value]
        if left <= 0:
            return value


class Machine:
    def __init__(self, folder, index, wanted):
        self.folder, self.index, self.wanted, self.origin = folder, index, wanted, 0
        self.results = [json.loads(line) for file in sorted(folder.glob(f"n{index}-*.results")) for line in lines(file)]
        self.log = [(float(at), text) for at, _, text in (line.partition(" ") for line in lines(self.file("log")))]

    def file(self, kind):
        return self.folder / f"machine{self.index}.{kind}"

    def lines_of(self, kind):
        return [result for result in self.results if result["line"] == kind]

    def logged(self, words):
        return next((at - self.origin for at, text in self.log if words in text), None)

    @functools.cached_property
    def series(self):
        """For each name, its value in each second."""
        series = collections.defaultdict(dict)
        for row in map(json.loads, lines(self.file("system"))):
            second = round(row.pop("t") / 1000 - self.origin) - 1
            for name, value in row.items():
                series[name][second] = value
        for kind, prefix in ("queues", ""), ("meters", "m."):
            for row in map(json.loads, lines(self.file(kind))):
                if row.get("first"):
                    names, values = [], {}
                names += [prefix + name if re.fullmatch(self.wanted, prefix + name) else None for name in row["names"]]
                values.update(change for change in zip(row["v"][::2], row["v"][1::2]) if names[change[0]])
                second = round(row["t"] / 1000 - self.origin) - 1
                for number, value in values.items():
                    series[names[number]][second] = value
        for at, millis in self.pauses:
            series["pause_ms"][int(at // 1)] = series["pause_ms"].get(int(at // 1), 0) + millis
        for sample in self.lines_of("Sample"):
            series["setbacks"][sample["second"]] = sample["setbacks"]
            series["heap_mb"][sample["second"]] = sample["usage"]["heapMb"]
        return series

    @functools.cached_property
    def pauses(self):
        """When each safepoint ended, and its milliseconds."""
        text = "".join(file.read_text() for file in self.folder.glob(f"machine{self.index}.gc-*"))
        return [(int(at) / 1000 - self.origin, int(nanos) / 1e6) for at, nanos in re.findall(r"\[(\d+)ms] Safepoint .* Total: (\d+) ns", text)]

    def mean(self, name, start, end):
        """Over the seconds in which the name's file was written. None if there were none."""
        values = self.series.get(name, {})
        is_sparse = re.match(r"(cpu|tcp|net|disk|run|runq|busiest)\.|pause_ms", name)
        seconds = [it for it in (self.series["cpu.user"] if is_sparse else values) if start <= it < end]
        return sum(values.get(it, 0) for it in seconds) / len(seconds) if seconds else None

    def latencies(self, pattern, start, end):
        """The count of each number of microseconds, in the series that match."""
        counts = collections.Counter()
        for sample in self.lines_of("Sample"):
            for series, text in sample["latencies"].items():
                if start <= sample["second"] < end and re.fullmatch(pattern, series):
                    counts.update(histogram(text))
        return counts

    @functools.cached_property
    def round_trips(self):
        return [(int(at) / 1000 - self.origin, int(micros)) for at, micros in map(str.split, lines(self.file("echo")))]

    def echoes(self, start, end):
        return collections.Counter(micros for at, micros in self.round_trips if start <= at < end)


class Run:
    """If the set-up did not end, times count from the first node's start instead.

    Of the thousands of queues and metrics, only those that match `wanted` are read.
    """

    def __init__(self, folder, wanted=""):
        folder = Path(folder)
        self.machines = [Machine(folder, index, wanted) for index in sorted(int(file.stem[len("machine"):]) for file in folder.glob("machine*.log"))]
        self.workload = DEFAULTS | (json.loads(self.machines[0].results[0]["workload"]) if self.machines[0].results else {})
        began = min(machine.log[0][0] for machine in self.machines)
        ready = [result for machine in self.machines for result in machine.lines_of("Ready")]
        origin = unix_time(ready[0]["start"]) + self.workload.get("warmup_s", 15) if ready else began
        self.began = began - origin
        for machine in self.machines:
            machine.origin = origin


def unix_time(text):
    return float(text) if text.isdigit() else datetime.datetime.fromisoformat(text).timestamp()
