"""Real nodes that run App.java, each with a time of day of its own."""
import os, queue, struct, subprocess, threading, time
from rig import APPS, JDK, sh, staged
JAVA = [JDK + "/bin/java", "-Xmx400m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "--enable-native-access=ALL-UNNAMED"]


def case(size):
    """The case takes the rig of so many nodes, and whether its trigger is on."""
    return lambda body: staged(lambda checkout, out, _: Rig(checkout, out, size), lambda rig, control: body(rig, not control))


class Rig:
    def __init__(self, checkout, out, size):
        self.checkout, self.out, self.nodes, self.began = checkout, out, {}, time.time()
        self.names = [f"n{i + 1}" for i in range(size)]
        sh(checkout + "/bin/troupe", "init", out + "/c", *(f"{n}=127.0.0.1:2100{n[1]}/z{n[1]}" for n in self.names))
        self.path = f"{out}:{checkout}/node/target/classes:{checkout}/node/target/lib/*"
        sh(JDK + "/bin/javac", "-proc:none", "-d", out, "-cp", self.path, APPS + "/clocks/App.java")
        sh("gcc", "-shared", "-fPIC", "-o", out + "/clock.so", APPS + "/clock.c")
        for name in self.names:
            open(f"{out}/{name}.clock", "wb").write(bytes(8))

    def say(self, text):
        print(f"{time.time() - self.began:5.1f} {text[:300]}", flush=True)

    def shift(self, name, seconds):
        with open(f"{self.out}/{name}.clock", "r+b") as file:
            file.write(struct.pack("q", seconds))
        self.say(f"the clock of {name} is off by {seconds} s")

    def start(self, *names, heap=400, code=None, env={}, **properties):
        for name in names:
            process = subprocess.Popen(
                [*JAVA, f"-Xmx{heap}m", "-Djava.io.tmpdir=" + self.out, *(f"-D{k}={v}" for k, v in properties.items()), "-cp", self.path.replace(self.checkout, code or self.checkout), "App", f"{self.out}/c/{name}/troupe.properties", name],
                text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{self.out}/{name}.log", "a"),
                env={**os.environ, **env, "LD_PRELOAD": self.out + "/clock.so", "CLOCK_FILE": f"{self.out}/{name}.clock"})
            lines = queue.Queue()
            threading.Thread(target=lambda p=process, q=lines: ([q.put(it[1:-1]) for it in p.stdout if it[0] == "="], q.put("exited")), daemon=True).start()
            self.nodes[name] = process, lines
        for name in names:
            if self.nodes[name][1].get(timeout=100) != "ready":
                raise RuntimeError(open(f"{self.out}/{name}.log").read()[-1500:])

    def ask(self, name, order, quiet=False):
        """Repeats an order until it has a definite answer."""
        process, lines = self.nodes[name]
        for _ in range(40):
            print(order, file=process.stdin, flush=True)
            answer = lines.get(timeout=60)
            if not answer.startswith(("threw", "exited")) and (order[:4] not in ("book", "post", "pay ") or answer.startswith(("Accepted", "Rejected"))):
                quiet or self.say(f"{name}: {order} -> {answer}")
                return answer
            time.sleep(.5)
        raise RuntimeError(f"{order}: {answer}")

    def owned_by(self, name, count=1, prefix="a"):
        found = (f"{prefix}{i}" for i in range(999) if self.ask(self.names[0], f"where {prefix}{i}", True) == name)
        return [next(found) for _ in range(count)]

    def status(self, name):
        done = subprocess.run([self.checkout + "/bin/troupe", "status", "-c", f"{self.out}/c/{name}/troupe.properties"], text=True, capture_output=True)
        self.say(f"status exits with {done.returncode}: " + " | ".join(done.stdout.strip().splitlines()[-2:]))
        return done

    def stop(self, *names, signal=9):
        for name in names:
            self.nodes[name][0].send_signal(signal)
        for name in names:
            self.nodes.pop(name)[0].wait()

    def raw(self, name, order):
        process, lines = self.nodes[name]
        print(order, file=process.stdin, flush=True)
        return lines.get(timeout=200)

    def close(self):
        self.stop(*self.nodes)
