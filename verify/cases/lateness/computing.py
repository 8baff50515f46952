"""Subscribers that compute, beside one that does not."""
import os, re, subprocess as sp
from rig import BIN
from rig.operations import Rig, lib, log
FINDS = ['computing-subscribers-suspend-all']
def computing_subscribers_suspend_all(r, control):
    """100 subscribers compute for 300 ms on each message, on three cores. In the control they get the same jobs by `send`."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3]); E = os.environ.get
    out = sp.run([BIN + 'java', '-Xmx600m', '--enable-native-access=ALL-UNNAMED', '-cp', lib(r.checkout), os.path.dirname(__file__) + '/Computing.java', E('COUNT', '100'), E('MILLIS', '300'), str(not control)], capture_output=True, text=True, cwd=r.dir)
    for line in re.findall(r'This node (?:is \d|has caught).*', out.stdout + out.stderr): log(line)
    suspended, slowest, still = re.search(r'RESULT (\d+) (\d+) (\w+)', out.stdout).groups()
    log(f'the bystander was suspended for {suspended} ms of 25,000 (still: {still}); its slowest message took {slowest} ms'); return int(suspended) > 0 and int(slowest) < 2000
