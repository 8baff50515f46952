"""Each case returns true if its bug shows."""
import os, subprocess as sp
import rig
from passivation import callbacks
from rig.chaos import say
HERE = os.path.dirname(os.path.abspath(__file__))
FINDS = ['own-stop-holds-senders']
class Rig(callbacks.Rig):
    def init(s, n):
        super().init(n); sp.run([rig.BIN + 'javac', '-proc:none', '-nowarn', '-cp', f'{s.lib}:{s.dir}/classes', '-d', s.dir + '/classes', HERE + '/Rest.java'], check=True)
def pings(N, what, secs):
    v = [f.result(60) for f in [x.ask('Rest.pings', f'{what}{x.i}{i}', secs) for x in N for i in range(int(os.environ.get('IDS', 2)))]]; [say(s) for s in v]; return v
def survey(r, control):
    """Prints what callers get when `onIdle` moves or stops its own entity. It judges nothing."""
    N = r.load('Rest', 3)
    for what in os.environ.get('KINDS', 'away awaynoop awaybare awayself halt haltbare haltself home').split(): pings(N, what, int(os.environ.get('SECS', 4)))
    [say(s) for s in r.all('Rest.counts')]
def own_stop_holds_senders(r, control):
    """`onIdle` puts a callback on its own handle's `stop()`. Control: no callback."""
    os.environ.setdefault('IDS', '4'); N = r.load('Rest', 3); pings(N, 'plain', 6)
    return sum(int(s.split('slow=')[1]) for s in pings(N, 'haltbare' if control else 'halt', 22)) > 5
