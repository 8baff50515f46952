"""Three real nodes, each a process that runs version 1 or 2 of the application in its case's folder app/.
In its sources [1[..]1] is only in version 1, [2[..]2] is only in version 2, [T[..]T] only in version 2 with the trigger, [U[..]U] everywhere else,
and [R[..]R] in both versions with the trigger."""
import glob, os, queue, re, subprocess, threading
from rig import APPS, JDK, sh, staged

JAVA = [JDK + "/bin/java", "-Xmx600m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", "--enable-native-access=ALL-UNNAMED"]


def case(model, first=dict(n1=1, n2=2, n3=2)):
    """The case takes the rig and whether its trigger is on, and gives a list in which each check that went wrong is true."""
    def decorate(body):
        def play(rig, control):
            rig.start(**first)
            checks = body(rig, not control)
            print(f"{sum(checks)} of {len(checks)} checks went wrong")
            return any(checks)
        app = os.path.dirname(body.__code__.co_filename) + "/app"
        return staged(lambda checkout, out, control: Rig(checkout, out, app, model, not control), play)
    return decorate


class Refused(Exception):
    """A node would not take the application's types."""


class Rig:
    options, patience = [], 60

    def __init__(self, checkout, out, app, model, trigger, builds=None):
        """`builds` gives the name of each build its version of the application and its checkout."""
        self.checkout, self.out, self.app, self.model, self.trigger, self.nodes = checkout, out, app, model, trigger, {}
        sh(checkout + "/bin/troupe", "init", out + "/c", *(f"n{i}=127.0.0.1:2100{i}/z{i}" for i in (1, 2, 3)))
        builds = builds or {1: (1, os.environ.get("OLD", checkout)), 2: (2, checkout)}
        self.paths = {name: self.compile(f"{out}/v{name}", *build) for name, build in builds.items()}

    def version_of(self, name):
        poms = "".join(open(f"{self.checkout}/{at}pom.xml").read() for at in ("", name + "/"))
        return re.search(rf"<{name}.version>([^<]+)|{name}-(?:java|bom|stdlib)</artifactId>\s*<version>(\d[^<]+)", poms).expand(r"\1\2")

    def artifact(self, group, name, version, kind="jar", classifier=""):
        file = f"{name}-{version}{classifier and '-' + classifier}.{kind}"
        cached = os.path.expanduser(f"~/.m2/repository/{group.replace('.', '/')}/{name}/{version}/{file}")
        if not os.path.exists(f"{self.out}/{file}"):
            sh("cp", cached, self.out) if os.path.exists(cached) else sh(
                "mvn", "-B", "-q", "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy", "-DoutputDirectory=" + self.out,
                f"-Dartifact={group}:{name}:{version}:{kind}{classifier and ':' + classifier}", cwd=self.out)
        return f"{self.out}/{file}"

    def compile(self, to, version, build):
        os.makedirs(to)
        changed = version == 2 and self.trigger
        keep = {"1": version == 1, "2": version == 2, "T": changed, "U": not changed, "R": self.trigger}
        for source in glob.glob(APPS + "/versions/*") + glob.glob(self.app + "/*"):
            with open(f"{to}/{os.path.basename(source)}", "w") as file:
                file.write(re.sub(r"\[([12TUR])\[(.*?)\]\1\]", lambda m: m[2] * keep[m[1]], open(source).read(), flags=re.S))
        path, sources = [to, build + "/node/target/classes", *glob.glob(build + "/node/target/lib/*")], [to + "/App.java"]
        path += glob.glob(build + "/tidewire/target/lib/logback*")
        if self.model == "Filters":
            os.makedirs(to + "/META-INF/services")
            open(to + "/META-INF/services/dev.troupe.process.MessageCodec", "w").write(open(to + "/Filters.codecs").read())
        if self.model in ("Protos", "Structs", "Zoo"):
            release = self.version_of("protobuf")
            protoc = self.artifact("com.google.protobuf", "protoc", release, "exe", "linux-x86_64")
            os.chmod(protoc, 0o755)
            sh(protoc, "-I" + to, "--java_out=" + to, *map(os.path.basename, glob.glob(to + "/*.proto")))
            path += [self.artifact("com.google.protobuf", "protobuf-java", release), build + "/protobuf/src/main/resources"]
            sources += [to + "/shop/Shop.java", *glob.glob(to + "/**/Moved.java", recursive=True), *glob.glob(build + "/protobuf/src/main/java/dev/**/*.java", recursive=True)]
        sh(JDK + "/bin/javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-d", to, "-cp", ":".join(path), *sources, *glob.glob(f"{to}/{self.model}.java"))
        if os.path.exists(f"{to}/{self.model}.kt") and (version == 2 or not os.path.exists(f"{to}/{self.model}.java")):
            jars = [self.artifact("org.jetbrains.kotlin", "kotlin-" + name, self.version_of("kotlin"))
                    for name in ("stdlib", "compiler-embeddable", "script-runtime", "daemon-embeddable", "build-tools-api")]
            jars += [self.artifact("org.jetbrains.kotlin", "kotlin-reflect", "1.6.10"), self.artifact("org.jetbrains", "annotations", "13.0"),
                     self.artifact("org.jetbrains.kotlinx", "kotlinx-coroutines-core-jvm", "1.8.0")]
            path.append(jars[0])
            sh(*JAVA, "-cp", ":".join(jars), "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler", "-no-stdlib", "-no-reflect", "-jvm-target", "21",
               "-cp", ":".join(path), "-d", to, f"{to}/{self.model}.kt")
        return ":".join(path)

    def start(self, **versions):
        for name, version in versions.items():
            process = subprocess.Popen([*JAVA, *self.options, "-Djava.io.tmpdir=" + self.out, "-cp", self.paths[version], "App", f"{self.out}/c/{name}/troupe.properties", self.model],
                                       text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{self.out}/{name}.log", "a"))
            lines = queue.Queue()
            threading.Thread(target=lambda p=process, q=lines: ([q.put(line.rstrip()) for line in p.stdout], q.put("exited")), daemon=True).start()
            self.nodes[name] = (process, lines, version)
        for name in versions:
            while (line := self.nodes[name][1].get(timeout=100)) != "ready":
                if line.startswith("refused"):
                    raise Refused(line)
                if line == "exited":
                    raise RuntimeError(open(f"{self.out}/{name}.log").read()[-1500:])

    def deploy(self, name, version):
        self.nodes[name][0].terminate()
        self.nodes[name][0].wait()
        self.start(**{name: version})

    def ask(self, name, order, may_throw=False):
        process, lines, version = self.nodes[name]
        print(order, file=process.stdin, flush=True)
        answer = lines.get(timeout=self.patience)
        print(f"{name} v{version}: {order} -> {answer[:1800]}", flush=True)
        if answer == "exited" or answer.startswith("threw") and not may_throw:
            raise RuntimeError(answer)
        return answer

    def close(self):
        for process, _, _ in self.nodes.values():
            process.kill()
            process.wait()
