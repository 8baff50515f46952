"""The Python rig. Each module runs one kind of node as separate processes; README.md lists them."""
import glob, os, subprocess

APPS = os.path.dirname(os.path.abspath(__file__)) + "/apps"
JDK = os.environ["JAVA_HOME"] = next(h for h in [os.environ.get("JAVA_HOME", "")] + sorted(glob.glob("/usr/lib/jvm/*"))
                                     if os.path.exists(h + "/release") and 'JAVA_VERSION="25' in open(h + "/release").read())
BIN = JDK + "/bin/"


def sh(*command, **more):
    done = subprocess.run(command, text=True, capture_output=True, **more)
    if done.returncode:
        raise RuntimeError(f"{command[0]} failed: {(done.stdout + done.stderr)[-3000:]}")


def beside(file, *patterns):
    """The files in the folder of a case."""
    return [f for pattern in patterns for f in sorted(glob.glob(f"{os.path.dirname(os.path.abspath(file))}/{pattern}"))]


def staged(make_rig, play):
    """A case that says itself how its rig is made: `make_rig(checkout, folder, control)`. That may use the network."""
    play.make_rig = make_rig
    return play
