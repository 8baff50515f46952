"""Records what one machine does during a run. Its files go beside the node's results, as machineN.*:

    log        what the node printed, but for its samples, each line after its Unix time
    system     each second: the cores, each kind of thread, the network and the disk
    queues     each second: waits and the size of every queue and table (Watch.java)
    meters     each second: the node's metrics
    gc-PID     the collector's log
    echo       each round trip of a bare echo (Echo.java), on the node's port plus 2
    profile/   stacks for every 5 s, if ASYNC_PROFILER names libasyncProfiler.so
"""
import collections
import contextlib
import json
import os
import re
import shutil
import subprocess
import threading
import time
import zipfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent
TICKS = os.sysconf("SC_CLK_TCK")
CPU_STATES = "user nice system idle iowait irq softirq steal".split()
ECHOES_PER_SECOND = 100
PROFILE_SECONDS = 5
SAMPLE_MS = 20


def machine_totals():
    """Counts that only grow. Times are in seconds."""
    totals = collections.Counter()
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        totals["cpu." + state] = int(ticks) / TICKS
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    for name in "OutSegs", "RetransSegs":
        totals["tcp." + name] = int(values[names.index(name)])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, counts = line.split(":")
        totals[f"net.{interface.strip()}.bytes"], totals[f"net.{interface.strip()}.packets"] = map(int, counts.split()[8:10])
    for _, _, disk, *counts in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        totals[f"disk.{disk}.read_bytes"], totals[f"disk.{disk}.written_bytes"] = int(counts[2]) * 512, int(counts[6]) * 512
        totals[f"disk.{disk}.writes"], totals[f"disk.{disk}.busy"] = int(counts[4]), int(counts[9]) / 1000
    return totals


def thread_totals(pid):
    """For each thread: its kind, and the seconds that it has run and waited for a core."""
    totals = {}
    with contextlib.suppress(OSError):  # The node has ended.
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                kind = re.sub(r"^troupe-(n\d+-)?|-n\d*|[-# \d]+$", "", (thread / "comm").read_text().strip())
                ran, waited, _ = (thread / "schedstat").read_text().split()
                totals[thread.name] = kind, int(ran) / 1e9, int(waited) / 1e9
    return totals


class Watcher:
    """Begins at once, and follows whichever process `pid` names."""

    def __init__(self, folder, index, addresses, data):
        Path(folder).mkdir(parents=True, exist_ok=True)
        self.stem, self.data, self.pid = Path(folder).resolve() / f"machine{index}", data, None
        self.attached = None
        self.log = open(f"{self.stem}.log", "a", buffering=1)
        self.jdk = subprocess.check_output(["bash", "-c", 'source "$0" && echo "$JAVA_HOME"', ROOT / "bin/common.sh"], text=True).strip()
        self.agent = self.build_agent()
        peers = ",".join(f"{host}:{int(port) + 2}" for host, port in (address.rsplit(":", 1) for address in addresses))
        self.echo = subprocess.Popen([f"{self.jdk}/bin/java", "-Xmx256m", "-XX:+UseSerialGC", HERE / "Echo.java",
                                      str(index), peers, str(ECHOES_PER_SECOND), "36000", f"{self.stem}.echo"])
        threading.Thread(target=self.sample, daemon=True).start()

    def build_agent(self):
        folder = Path(f"{self.stem}.agent")
        subprocess.run([f"{self.jdk}/bin/javac", "-proc:none", "-cp", ROOT / "tidewire-bench/target/lib/*", "-d", folder, HERE / "Watch.java"], check=True)
        with zipfile.ZipFile(folder / "watch.jar", "w") as jar:
            jar.writestr("META-INF/MANIFEST.MF", "Agent-Class: Watch\n")
            for file in folder.glob("*.class"):
                jar.write(file, file.name)
        return folder / "watch.jar"

    def java_options(self):
        return (f"-Xlog:gc,gc+phases,safepoint:file={self.stem}.gc-%p:timemillis:filecount=0 -Xlog:async "
                "-XX:+EnableDynamicAgentLoading -XX:+UnlockDiagnosticVMOptions -XX:+DebugNonSafepoints")

    def attach(self):
        """A JVM that starts with an agent would refuse its ahead-of-time cache."""
        agents = {self.agent: self.stem}
        if profiler := os.environ.get("ASYNC_PROFILER"):
            Path(f"{self.stem}.profile").mkdir(exist_ok=True)
            agents[profiler] = (f"start,event=cpu,interval={SAMPLE_MS}ms,threads,collapsed,loglevel=error,"
                                f"loop={PROFILE_SECONDS}s,file={self.stem}.profile/%t.txt")
        for agent, options in agents.items():
            subprocess.run([f"{self.jdk}/bin/jcmd", str(self.pid), "JVMTI.agent_load", agent, f'"{options}"'])

    def note(self, line):
        if self.attached != self.pid and (line.startswith('{"line":"Started"') or "The admin endpoint is at" in line):
            self.attached = self.pid
            threading.Thread(target=self.attach, daemon=True).start()
        if not line.startswith('{"line":"Sample"'):
            self.log.write(f"{time.time():.3f} {line.rstrip()}\n")

    def sample(self):
        began, machine, threads = time.time(), machine_totals(), {}
        with open(f"{self.stem}.system", "a", buffering=1) as out:
            while True:
                time.sleep(1 - time.time() % 1)
                now, machine_now, threads_now = time.time(), machine_totals(), thread_totals(self.pid)
                spent = machine_now - machine
                for thread, (kind, ran, waited) in threads_now.items():
                    _, ran_before, waited_before = threads.get(thread, (kind, 0, 0))
                    spent["run." + kind] += ran - ran_before
                    spent["runq." + kind] += waited - waited_before
                    spent["busiest." + kind] = max(spent["busiest." + kind], ran - ran_before)
                row = {name: round(total / (now - began), 3) for name, total in spent.items() if total >= 0.001}
                with contextlib.suppress(OSError):  # The node has yet to make its folder.
                    row["data.used_bytes"] = shutil.disk_usage(self.data).used
                out.write(json.dumps({"t": round(now * 1000), **row}, separators=(",", ":")) + "\n")
                began, machine, threads = now, machine_now, threads_now

    def close(self):
        self.echo.terminate()
