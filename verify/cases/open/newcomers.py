"""What a new user meets: the rollback of an application whose types have changed, and the demo."""
import json, os, re, subprocess, time, urllib.error, urllib.request
from rig import APPS, BIN

HERE = os.path.dirname(os.path.abspath(__file__))
NODES = 1, 2, 3
FINDS = ["rollback-blocks-removal", "mending-loses-new-fields", "demo-waits-for-quiet-room"]


def within(seconds, condition):
    end = time.time() + seconds
    while not (result := condition()) and time.time() < end:
        time.sleep(0.5)
    return result


def get(url):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


class Rig:
    def __init__(self, checkout, work):
        self.checkout, self.nodes = checkout, []
        os.chdir(work)
        os.environ.update(JAVA_OPTS="-Xmx300m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData", TROUPE_PREBUILT="1",
                          TROUPE_CONFIG="c/n1/troupe.properties")
        assert self.troupe("init", "c", *[f"n{n}=127.0.0.1:740{n}" for n in NODES], quiet=True).returncode == 0

    def troupe(self, *words, text=None, quiet=False):
        done = subprocess.run([self.checkout + "/bin/troupe", *words], input=text, capture_output=True, text=True)
        if not quiet:
            print(f"$ troupe {' '.join(words)}: {' '.join((done.stdout + done.stderr).split())[-700:]} [exit {done.returncode}]")
        return done

    def spawn(self, name, *command):
        self.nodes.append(subprocess.Popen(command, stdout=open(name + ".log", "a"), stderr=subprocess.STDOUT))

    def deploy(self, version):
        """Stops all three nodes, and starts them on this version of Shop. Version 3 adds the constant, and no field."""
        libraries, folder = self.checkout + "/tidewire/target/lib/*", f"v{version}"
        if not os.path.isdir(folder):
            os.mkdir(folder)
            source = open(HERE + "/Shop.java.in").read()
            open(folder + "/Shop.java", "w").write({1: source, 2: re.sub(r"/\*2 | 2\*/", "", source), 3: source.replace("/*2 , GOLD 2*/", ", GOLD")}[version])
            subprocess.run([BIN + "javac", "-J-XX:-UsePerfData", "-cp", libraries, folder + "/Shop.java"], check=True)
        for node in self.nodes:
            node.terminate()
        while self.nodes:
            self.nodes.pop().wait()
        print(f"-- version {version}")
        for n in NODES:
            self.spawn(f"n{n}", BIN + "java", *os.environ["JAVA_OPTS"].split(), "--enable-native-access=ALL-UNNAMED",
                       "-cp", f"{folder}:{libraries}", "Shop", f"c/n{n}/troupe.properties", f"800{n}")
        assert within(120, lambda: all(get(f"http://127.0.0.1:800{n}/")[0] == 200 for n in NODES))
        assert self.troupe("status", "--wait", "60", quiet=True).returncode in (0, 3)

    def ask(self, path, quiet=False):
        answer = get("http://127.0.0.1:8001/" + path)[1]
        if not quiet:
            print(f"{path}: {answer[:400]}")
        return answer

    def close(self):
        for node in self.nodes:
            node.kill()

    def logs(self):
        return "".join(open(f"n{n}.log").read() for n in NODES)


def rollback_blocks_removal(r, control):
    """The control leaves the added field at its default."""
    r.deploy(1)
    r.ask("cart/get")
    r.deploy(2)
    assert "hat" in r.ask("cart/add/" + ("" if control else "red"))
    r.deploy(1)
    removed = within(60, lambda: "items={}" in r.ask("cart/get", quiet=True))
    r.ask("cart/get")
    print(f"The logs have {r.logs().count('parts that this save would erase')} refusals")
    r.troupe("list", "cart", "--unreadable")
    r.troupe("status")
    return not removed


def mending_loses_new_fields(r, control):
    """The control's new version adds no field. The operator tries what the manual says, and then what the error says."""
    r.deploy(3 if control else 2)
    assert "GOLD" in r.ask("cart/gold/77")
    r.deploy(1)
    state = {**json.loads(r.troupe("saved", "get", "cart/c").stdout), "tier": "PLAIN"}
    refused = r.troupe("saved", "set", "cart/c", "-", text=json.dumps(state)).returncode != 0
    if refused:
        assert r.troupe("saved", "set", "cart/c", "-", text=json.dumps({it: state[it] for it in ("tier", "items")})).returncode == 0
    r.deploy(2)
    answer = r.ask("cart/get")
    assert "tier=PLAIN" in answer
    return refused or not (control or "credit=77" in answer)


def demo_waits_for_quiet_room(r, control):
    """The control posts again after the kill. It needs Chromium and Node.js 20.10."""
    r.spawn("demo", r.checkout + "/bin/tidewire", "demo")
    flags = "--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync"
    r.spawn("browser", "chromium", *flags.split(), "--no-proxy-server", "--user-data-dir=browser", "--remote-debugging-port=9222", "about:blank")
    url = within(180, lambda: re.search(r"Open (http\S+)", open("demo.log").read()))[1]
    assert within(60, lambda: get("http://127.0.0.1:9222/json/version")[0] == 200)
    command = ["node", "--no-warnings", "--experimental-websocket", APPS + "/demo-page.mjs", url] + ["control"] * control
    header = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    print("The room's header says:", header.strip())
    return header.startswith("waiting")
