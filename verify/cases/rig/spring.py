"""The checkout's examples/spring-boot, with more beans, as separate processes. It needs Maven.
BOOT picks Boot's version. M2 names a Maven repository into which the checkout is installed already; otherwise bin/install fills a new one."""
import json, os, re, shutil, subprocess as sp, time, urllib.request
from rig import sh, staged
nodes = {}
TRACING = ["io.micrometer:micrometer-tracing-bridge-brave", "io.micrometer:micrometer-registry-prometheus"]
def case(size, *beans, traced=False, needs=()):
    """The case takes whether its trigger is on. The beans are source files beside it. A traced one has Brave, and by default Boot 3."""
    def decorate(body):
        files = [f"{os.path.dirname(body.__code__.co_filename)}/{bean}" for bean in beans]
        return staged(lambda checkout, out, _: Rig(checkout, out, size, files, traced, list(needs)), lambda _, control: body(not control))
    return decorate
class Rig:
    def __init__(s, checkout, out, size, beans, traced, needs):
        os.chdir(out); repo = "-Dmaven.repo.local=" + os.environ.get("M2", out + "/m2")
        if "M2" not in os.environ: sh(checkout + "/bin/install", repo)
        shutil.copytree(checkout + "/examples/spring-boot", "app"); [shutil.copy(bean, "app/src/main/java/com/example/wallets") for bean in beans]
        boot, pom = os.environ.get("BOOT", "3.5.16" if traced else ""), open("app/pom.xml").read()
        if traced: needs += TRACING + ["org.springframework.boot:spring-boot-micrometer-tracing-brave"] * (boot > "4")
        if boot: pom = re.sub(r"<version>4\.\d+\.\d+<", f"<version>{boot}<", pom, count=1).replace("<properties>", "<properties><netty.version>4.2.21.Final</netty.version>")
        open("app/pom.xml", "w").write(pom.replace("\n  <dependencies>", "<dependencies>" + "".join("<dependency><groupId>%s</groupId><artifactId>%s</artifactId></dependency>" % tuple(m.split(":")) for m in needs)))
        sh("mvn", "-B", "-q", repo, "package", cwd="app", env={**os.environ, "MAVEN_OPTS": os.environ.get("MAVEN_OPTS", "") + " -XX:TieredStopAtLevel=1"})
        sh(checkout + "/bin/troupe", "init", "c", *(f"n{i}=127.0.0.1:{7400 + i}" for i in range(1, size + 1)))
    def close(s):
        for p in nodes.values(): p.kill(); p.wait()
def get(i, path, method="GET"):
    try: return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(f"http://127.0.0.1:{8080 + i}{path}", method=method), timeout=20).read().decode()
    except Exception: return None
def start(*some, more=(), of_node_2=()):
    for i in some:
        nodes[i] = sp.Popen([os.environ["JAVA_HOME"] + "/bin/java", "-Xmx600m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-jar", "app/target/wallets.jar",
            f"--troupe.config=c/n{i}/troupe.properties", f"--server.port={8080 + i}", "--server.address=127.0.0.1", "--spring.data.redis.host=127.0.0.1", *more, *(of_node_2 if i == 2 else ()), "--management.tracing.sampling.probability=1"], group=5000 + i, stdout=open(f"n{i}.log", "a"), stderr=sp.STDOUT)
    for i in some:
        end = time.time() + 200
        while not get(i, "/actuator/health/readiness"):
            if nodes[i].poll() is not None or time.time() > end: raise RuntimeError(open(f"n{i}.log").read()[-3000:])
            time.sleep(.5)
def wallet(name):
    for _ in range(20):
        began = time.time()
        if text := get(1, "/wallets/" + name): return json.loads(text)
        print("  no answer for", name, "after", round(time.time() - began, 1), "s"); time.sleep(.5)
    raise RuntimeError("cannot read " + name)
notes = lambda: [line.split(" ", 2) for line in open("notes").read().splitlines()]
