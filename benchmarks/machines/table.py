#!/usr/bin/env python3
"""Shows where the time of a run on separate machines went, as Markdown: table.py FOLDER

The folder has all machines' result files, and those of watch.py and `profiles.py pack`.
"""
import collections
import math
import re
import statistics
import sys

from profiles import Profile
from samples import Run, percentile
from series import short, typical_and_slowest

# The limit: what a bare model of the work needs. journal/where-the-time-goes.md has the count.
DURABLE_WRITE_S, PROCESS_S, SYNC_S, COPIED_BYTES_PER_S = 17e-6, 3e-6, 0.001, 100e6
CLIENTS_WAIT_S, REPAIR_WAITS_S = 3, 45

SET_UP = {"memberships": "memberships are saved", "rooms": "Rooms are running", "sessions": "live and present"}
REPAIRING = "m.saved.shards.merging", "m.shards.catching.up"
WAITS = {"a worker": ("wait_us.worker.mean", 1e-3), "the network's loop": ("wait_us.network.mean", 1e-3),
         "the log's thread": ("wait_us.log.mean", 1e-3), "the names' thread": ("wait_us.names.mean", 1e-3),
         "the state's thread": ("wait_us.state.mean", 1e-3), "the store's commit": ("m.logs.queue.age.ms.commit", 1),
         "the store's read": ("m.logs.queue.age.ms.read", 1), "a sync": ("m.logs.queue.age.ms.sync", 1)}
WANTED = "|".join([r"Witness\.waiting|m\.topics\.owned", *REPAIRING, *(name for name, _ in WAITS.values())])

# A sample counts as the first of these that its stack matches, and else as computing.
WORK = {"collecting": r"^\[(GC Thread|G1 |VM Thread|Z)", "compiling": r"^\[C[12] Compiler",
        "disk": r"rocksdb|sync_\[k]|ksys_p(read|write)|FileChannelImpl|FileDispatcherImpl",
        "sending": r"sun/security/ssl|tcp_(send|recv)msg|sock_(write|read)_iter|do_epoll_wait|io/netty[^;]*(;(?!dev/troupe)[^;]*)*$"}


class Step:
    """When each machine finished something, in seconds from `start`. Infinite if it never did."""

    def __init__(self, name, start, end, finished, limit):
        self.name, self.start, self.end, self.limit = name, start, end, limit
        self.times = {machine: math.inf if at is None else at - start for machine, at in finished.items()}

    def when(self, share):
        return sorted(self.times.values())[math.ceil(share * len(self.times)) - 1]

    def until(self, share):
        return min(self.end, self.start + self.when(share))


def settled(values, start, end, is_done):
    """The end of the first second from which `is_done` holds for three."""
    seconds = [second for second in sorted(values) if start <= second < end]
    return next((second + 1 for at, second in enumerate(seconds[:-2]) if all(is_done(values[it]) for it in seconds[at:at + 3])), None)


def set_up_steps(run):
    first, cores = run.machines[0], cores_of(run)
    memberships = next((int(match[1]) for _, text in first.log if (match := re.search(r"(\d+) memberships are", text))), 0)
    work = [2 * memberships * DURABLE_WRITE_S, run.workload["rooms_per_node"] * DURABLE_WRITE_S, processes(first) * PROCESS_S]
    start = max(it.logged("members") or run.began for it in run.machines)
    end = max(max(it.series["cpu.user"]) for it in run.machines)
    for (name, words), seconds in zip(SET_UP.items(), work):
        step = Step("Set-up: " + name, start, end, {it: it.logged(words) for it in run.machines}, seconds / cores)
        yield step
        start += step.when(1)
        if start == math.inf:
            return


def processes(machine):
    return sum(ready["processes"] for ready in machine.lines_of("Ready"))


def kill_steps(run, kill, end, survivors):
    at, dead, workload = kill["at_s"], kill["nodes"], run.workload
    name = "One death" if len(dead) == 1 else f"{len(dead)} deaths"
    each = len(dead) / len(survivors) / cores_of(run)
    rooms_s = 2 * workload["rooms_per_node"] * DURABLE_WRITE_S * each
    clients_s = (workload["users_per_node"] * DURABLE_WRITE_S + processes(run.machines[0]) * PROCESS_S) * each
    lost_bytes = sum(stored_bytes(run.machines[node], at) for node in dead)

    def noticed(machine):
        """A node that it had lost already counts as noticed."""
        downs = [[it["at"] for it in machine.lines_of("NodeDown") if it["node"] == node] for node in dead]
        return max(min((it for it in times if it >= at), default=at) for times in downs) if all(downs) else None

    def owned(machine, second):
        counts = machine.series["m.topics.owned"]
        return next((counts[it] for it in range(second, second - 5, -1) if it in counts), 0)

    rooms = workload["nodes"] * workload["rooms_per_node"]
    all_back = next((second for second in range(int(at) + CLIENTS_WAIT_S, int(end)) if sum(owned(it, second) for it in survivors) >= 0.9995 * rooms), None)

    def rooms_run(machine):
        """When it had all but a hundredth of the rooms that it gained."""
        if all_back is not None:
            enough = owned(machine, all_back) - 0.01 * abs(owned(machine, all_back) - owned(machine, int(at)))
            return next(second + 1 for second in range(int(at) + CLIENTS_WAIT_S, all_back + 1) if owned(machine, second) >= enough)

    def clients_live(machine):
        few = max(5, processes(machine) / 1000)
        return settled(machine.series["Witness.waiting"], at + CLIENTS_WAIT_S, end, lambda count: count <= few)

    def repaired(machine):
        busy = [second for kind in REPAIRING for second, count in machine.series[kind].items() if count and at <= second < end]
        return max(busy) + 1 if busy and at + REPAIR_WAITS_S <= max(busy) < end - 2 else None

    for step, find, limit in (("noticed", noticed, CLIENTS_WAIT_S), ("rooms run", rooms_run, CLIENTS_WAIT_S + rooms_s),
                              ("clients live", clients_live, CLIENTS_WAIT_S + rooms_s + clients_s),
                              ("repair", repaired, REPAIR_WAITS_S + lost_bytes / len(survivors) / COPIED_BYTES_PER_S)):
        yield Step(f"{name}: {step}", at, end, {it: find(it) for it in survivors}, limit)


def cores_of(run):
    """A workload that names none gives each node its whole machine."""
    machine = run.machines[0]
    return run.workload.get("cores_per_node") or round(sum(machine.mean(it, 0, 10) for it in list(machine.series) if it.startswith("cpu.")))


def stored_bytes(machine, at):
    """Its disk may hold other files too."""
    before = min(machine.series["data.used_bytes"].values(), default=0)
    return (machine.mean("data.used_bytes", at - 5, at) or before) - before


def median(values):
    values = [it for it in values if it is not None]
    return statistics.median(values) if values else 0


def shares(machines, profiles, start, end):
    """Of all cores' time. The kernel counts the totals, and the profile divides the node's own."""
    def mean(pattern):
        return sum(it.mean(name, start, end) or 0 for it in machines for name in list(it.series) if re.fullmatch(pattern, name))

    whole, node = mean(r"cpu\..*"), mean(r"run\..*")
    samples = collections.Counter()
    for machine in machines:
        for stack, count in profiles[machine].between(start, max(end, start + 5)).items():
            samples[next((kind for kind, pattern in WORK.items() if re.search(pattern, stack)), "computing")] += count
    cores = {kind: node * samples[kind] / max(1, samples.total()) for kind in ("computing", *WORK)}
    cores["outside the JVM"] = max(0, mean(r"cpu\.(user|nice|system|irq|softirq)") - node)
    cores |= {"stolen": mean(r"cpu\.steal"), "idle, disk awaited": mean(r"cpu\.iowait"), "idle": mean(r"cpu\.idle")}
    return {kind: f"{100 * count / (whole or 1):.0f}%" for kind, count in cores.items()}


def waits(machines, start, end):
    row = {what: short(unit * median(it.mean(name, start, end) for it in machines)) for what, (name, unit) in WAITS.items()}
    row["a core, summed over threads, in 1 s"] = short(1000 * median(
        sum(it.mean(name, start, end) or 0 for name in list(it.series) if name.startswith("runq.")) for it in machines))
    row["pauses, in 1 s"] = short(median(it.mean("pause_ms", start, end) for it in machines))
    row["the longest pause"] = short(median(max((ms for at, ms in it.pauses if start <= at < end), default=0) for it in machines))
    return row


def traits(machines, start, end):
    """What can make a machine late: its host, its work, its collector."""
    def busy(it):
        return sum(it.mean(name, start, end) or 0 for name in list(it.series) if name.startswith("run."))

    return "{:.1f} stolen, {:.1f} busy, {:.1f} idle, {} rooms, {:.0f} ms paused".format(
        median(it.mean("cpu.steal", start, end) for it in machines), median(map(busy, machines)),
        median(it.mean("cpu.idle", start, end) for it in machines),
        short(median(it.mean("m.topics.owned", end - 2, end + 1) for it in machines)), median(it.mean("pause_ms", start, end) for it in machines))


def requests(machines, start, end):
    def accepted(it):
        return it.latencies("ACCEPTED", start, end).total()

    rate = sum(map(accepted, machines)) / (end - start)
    cores = sum(it.mean(name, start, end) or 0 for it in machines for name in list(it.series) if name.startswith("run."))
    echoes = sum((it.echoes(start, end) for it in machines), collections.Counter())
    return {"posts back at their authors, a second": f"{rate:,.0f}", "µs of CPU a post (limit 17)": short(1e6 * cores / rate) if rate else "-",
            "a post": typical_and_slowest(it.latencies("(AFFECTED_)?ROUND_TRIP", start, end) for it in machines),
            "its limit: two echoes and a sync": short(2 * percentile(echoes, 0.5) / 1000 + 1000 * SYNC_S) if echoes else "-",
            "an echo": typical_and_slowest([echoes]),
            "a sign-in": typical_and_slowest(it.latencies(".*SIGN_IN", start, end) for it in machines),
            "a join or leave": typical_and_slowest(it.latencies("WRITE", start, end) for it in machines)}


def markdown(title, rows):
    if rows:
        columns = list(next(iter(rows.values())))
        print(f"\n{title}\n\n| | {' | '.join(it[0].upper() + it[1:] if it[0] != 'µ' else it for it in columns)} |\n|{' --- |' * (len(columns) + 1)}")
        for name, row in rows.items():
            print(f"| {name} | {' | '.join(row.values())} |")


def seconds(time):
    return "not in time" if time == math.inf else f"{time:.1f}"


def main(folder):
    run = Run(folder, WANTED)
    steps = list(set_up_steps(run))
    spans = {step.name: (run.machines, step.start, step.until(0.9)) for step in steps}
    served, alive = {}, run.machines
    last = min(run.workload["duration_s"], max((it["second"] for machine in alive for it in machine.lines_of("Sample")), default=0))
    kills = [it for it in run.workload.get("events", []) if it["kind"] == "kill" and it["at_s"] < last]
    ends = [it["at_s"] for it in kills] + [last]
    if last > 0:
        spans["Calm"] = served["Calm"] = alive, 0, ends[0]
    for kill, end in zip(kills, ends[1:]):
        alive = [it for it in alive if it.index not in kill["nodes"]]
        if alive:
            noticed, rooms, clients, repair = kill_steps(run, kill, end, alive)
            steps += noticed, rooms, clients, repair
            name, back = clients.name.split(":")[0], math.ceil(clients.until(0.9))
            spans[name + ": until clients are live"] = served[name + ": until clients are live"] = alive, clients.start, back
            if back < end:
                spans[name + ": afterwards"] = served[name + ": afterwards"] = alive, back, end

    markdown("Seconds until so many of the machines had finished:", {
        step.name: {"limit": seconds(step.limit), "half": seconds(step.when(0.5)), "90%": seconds(step.when(0.9)), "the last": seconds(step.when(1))}
        for step in steps})
    markdown("Requests, in milliseconds, as typical/slowest 1%:", {name: requests(*span) for name, span in served.items()})
    profiles = {it: Profile(it) for it in run.machines}
    markdown("The cores' time, up to the 90%:", {name: shares(machines, profiles, *span) for name, (machines, *span) in spans.items()})
    markdown("Milliseconds that work waited on the median machine, for:", {name: waits(*span) for name, span in spans.items()})
    if last > 0:
        slowest = {it: percentile(it.latencies("ROUND_TRIP", 0, ends[0]), 0.5) or math.inf for it in run.machines}
        steps.append(Step("Calm: the typical post", 0, ends[0], slowest, 0))
    rows = {}
    for step in steps:
        late = sorted(step.times, key=step.times.get)[-math.ceil(len(step.times) / 10):]
        if step.when(0.5) < math.inf and "noticed" not in step.name:
            span = step.start, step.until(0.9)
            rows[step.name] = {"the last tenth": ", ".join(str(it.index) for it in late), "they had": traits(late, *span), "all had": traits(step.times, *span)}
    markdown("Why the last were last (cores, rooms owned, and pauses in 1 s):", rows)


if __name__ == "__main__":
    main(sys.argv[1]) if len(sys.argv) == 2 else sys.exit(__doc__)
