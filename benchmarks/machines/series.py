#!/usr/bin/env python3
"""Prints how a run went: series.py FOLDER FROM TO STEP [PATTERN [NODE...]]

A cell has the median machine, the highest, and which that was. A PATTERN chooses among all that
watch.py has sampled, and one that begins with + shows how much each count grew in a second.
"""
import collections
import re
import statistics
import sys

from samples import Run, percentile

USUAL = r"cpu\.(idle|steal)|pause_ms|setbacks|heap_mb|Witness\.waiting|wait_us\.\w+\.mean|m\.topics\.owned|m\.saved\.shards\.merging"
LATENCIES = {"posts": "(AFFECTED_)?ROUND_TRIP|WARM_UP", "sign-ins": ".*SIGN_IN", "changes": "WRITE"}


def short(number):
    unit = next(((size, letter) for size, letter in ((1e9, "G"), (1e6, "M"), (1e3, "k")) if abs(number) >= size * 0.9995), (1, ""))
    return f"{round(number / unit[0], 2):.3g}{unit[1]}"


def spread(values):
    values = {node: value for node, value in values.items() if value is not None}
    if not values:
        return "-"
    highest = max(values, key=values.get)
    return short(statistics.median(values.values())) + (f"/{short(values[highest])}@{highest}" if len(values) > 1 and values[highest] else "")


def typical_and_slowest(parts):
    counts = collections.Counter()
    for part in parts:
        counts.update(part)
    return "/".join(short(percentile(counts, share) / 1000) for share in (0.5, 0.99)) if counts else "-"


def growth(machine, name, start, end):
    values = [(second, value) for second, value in machine.series.get(name, {}).items() if start - 1 <= second < end]
    return (values[-1][1] - values[0][1]) / (values[-1][0] - values[0][0]) if values and values[-1][0] > values[0][0] else None


def main(folder, first, last, step, pattern=None, *nodes):
    wanted = (pattern or USUAL).lstrip("+")
    machines = [it for it in Run(folder, wanted).machines if not nodes or str(it.index) in nodes]
    spans = [(start, start + int(step)) for start in range(int(first), int(last), int(step))]
    rows = {"second": [str(start) for start, _ in spans]}
    if not pattern:
        rows["accepted/s"] = [short(sum(it.latencies("ACCEPTED", *span).total() for it in machines) / int(step)) for span in spans]
        for name, series in LATENCIES.items():
            rows[name + " p50/p99 ms"] = [typical_and_slowest(it.latencies(series, *span) for it in machines) for span in spans]
        rows["echo p50/p99 ms"] = [typical_and_slowest(it.echoes(*span) for it in machines) for span in spans]
    for name in sorted({name for it in machines for name in it.series if re.fullmatch(wanted, name)}):
        rows[name] = [spread({it.index: growth(it, name, *span) if pattern and pattern[0] == "+" else it.mean(name, *span) for it in machines}) for span in spans]
    widths = [max(map(len, column)) for column in zip(*rows.values())]
    for name, cells in rows.items():
        if set(cells) - {"0", "-"} or name == "second":
            print(name.ljust(max(map(len, rows))), *map(str.rjust, cells, widths))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) >= 5 else sys.exit(__doc__)
