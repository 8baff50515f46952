"""restart.py TREE FOLDER [JVM options]: fills four nodes of two cores, kills all, and times their return.

TREE is a built checkout. Its cache is used if it has one. CPUS lists eight cores, such as 0-7.
"""
import glob, os, pathlib, subprocess, sys, time

tree, folder, *extra = sys.argv[1:]
NODES, ROOMS = 4, 66667
cpus = [c for part in os.environ["CPUS"].split(",") for c in range(int(part.split("-")[0]), int(part.split("-")[-1]) + 1)]
jdk = os.environ["JAVA_HOME"] + "/bin/"
server = glob.glob(f"{tree}/tidewire/target/tidewire-*[!s].jar") + sorted(glob.glob(f"{tree}/tidewire/target/lib/*.jar"))
tools = [f"{tree}/tidewire-bench/target/classes", *glob.glob(f"{tree}/tidewire-bench/target/lib/[ft][ae]st*.jar"), f"{tree}/drill"]
path = ":".join(server + tools)
subprocess.run([jdk + "javac", "-nowarn", "-cp", path, "-d", tools[-1], pathlib.Path(__file__).with_name("RestartDrill.java")], check=True)
options = pathlib.Path(f"{tree}/tidewire/src/main/resources/dev/troupe/tidewire/command/collector.options").read_text().split("# The rest is for")[0]
java = [jdk + "java", "-XX:+UseCompactObjectHeaders", "--enable-native-access=ALL-UNNAMED", "-cp", path, "-Xms3g", "-Xmx3g", "-XX:+UseTransparentHugePages",
        "-Dlogback.configurationFile=dev/troupe/tidewire/command/logback.xml", *(line for line in options.splitlines() if line.startswith("-"))]
main = ["dev.troupe.tidewire.load.RestartDrill", folder]
cache = [f"-XX:AOTCache={file}" for file in glob.glob(f"{tree}/target/aot/*.aot")]


def said(name, node):
    return [line.split(maxsplit=2)[1:] for line in open(f"{folder}/{name}-{node}.log") if line.startswith("@ ") and line.endswith("\n")]


def phase(name, mode, more):
    for file in filter(os.path.isfile, glob.glob(folder + "/n*/**", recursive=True)):  # As after a power cut, nothing is cached.
        with open(file) as opened:
            os.fsync(opened)
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    nodes = [subprocess.Popen(["taskset", "-c", f"{cpus[2 * n]},{cpus[2 * n + 1]}", *java, *(it.replace("{node}", str(n)) for it in more), *main, str(n), str(NODES), str(ROOMS), mode],
                              stdout=open(f"{folder}/{name}-{n}.log", "w"), stderr=subprocess.STDOUT) for n in range(NODES)]
    times = lambda word: [at for n in range(NODES) for at, what in said(name, n) if what.startswith(word)]
    try:
        deadline = time.time() + 180
        while len(times("done")) < NODES and time.time() < deadline and all(node.poll() is None for node in nodes):
            time.sleep(0.2)
        print(name, "ready after", times("ready"), "done after", times("done"), flush=True)
        time.sleep(2)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


os.makedirs(folder)
subprocess.run(java + main, check=True, capture_output=True)
phase("fill", "fill", cache)
if cache:
    phase("warm", "attach", cache + extra)
phase("cold", "attach", [] if cache else extra)
