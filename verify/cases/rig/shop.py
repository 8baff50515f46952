"""Three nodes of a small application that is deployed in several versions."""
import os, re, subprocess, time, urllib.error, urllib.request
from rig import APPS, BIN

NODES = 1, 2, 3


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
            source = open(APPS + "/Shop.java.in").read()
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
