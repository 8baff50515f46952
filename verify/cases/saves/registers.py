"""Each case returns true if its bug shows."""
import os, subprocess as sp, threading, time
from rig import beside, library
FINDS = ['callback-order', 'close-retires', 'slow-replica', 'takeover']
class Rig(library.Rig):
    sources = beside(__file__, 'Reg.java')
def env(k, d): return type(d)(os.environ.get(k, d))

def callback_order(r, control):
    r.app = 'Reg'; r.flags = ['-ea']; N = r.up(3); n = 150; print(r.all('hosts', n)); time.sleep(2); print(r.all('callbacks', n)); time.sleep(4)
    got = sum(map(int, r.all('got'))); bad = r.seen('BAD'); print(got, 'of', n * 108, 'arrived;', len(bad), 'out of order', *bad[:14], sep='\n'); return bad or got != n * 108

def close_retires(r, control):
    """Entities end when a neighbour does, and their node closes. They hear of it in one handler and stop in the next. Control: in the same."""
    r.app = 'Reg'; N = r.up(3); ids = [h + str(i) for h in (('same', 'callback') if control else ('later', 'piped')) for i in range(3)]
    for i in ids: N[0].ok('follow', i)
    time.sleep(1); N[0]('close'); time.sleep(8); N[0].kill(); N[0].start()('App.ready'); time.sleep(8)
    print(seen := {i: N[1].ok('runs', i) for i in ids + ['first' + ids[0]]}); return 'ok false' in seen.values()

def slow_replica(r, control):
    """n1 registers names and starts entities at a steady rate, while n3 is slow. Control: no node is slow."""
    r.app = 'Reg'; N = r.up(3); rate = env('RATE', 1500); print('warm', N[0]('burst', 'register', 'w', 3 * rate, rate), N[0]('burst', 'start', 'w', 100, 100)); on = [not control]
    def stall():
        while on[0]: N[2].pause(); time.sleep(env('MS', 700) / 1000); N[2].resume(); time.sleep(.05)
    if env('HOW', 'stall') == 'stall': threading.Thread(target=stall, daemon=True).start()
    elif not control:
        for c in ['qdisc add dev lo root handle 1: prio bands 4', f'qdisc add dev lo parent 1:4 netem delay {env("MS", 150)}ms limit 100000'] + [f'filter add dev lo parent 1: protocol ip u32 match ip {w} 127.0.0.3/32 flowid 1:4' for w in ('src', 'dst')]: sp.run(['tc', *c.split()], check=True)
    time.sleep(2); v = [f.result(100) for f in (N[0].ask('burst', 'register', 'x', 15 * rate, rate), N[0].ask('burst', 'start', 'x', 300, 20))]; on[0] = False; print(v)
    return not v[0].startswith(f'ok {{Held={15 * rate}}}') or 'failed' in v[1]

def takeover(r, control):
    """The holders' node is paused for good, and another node applies for their names at once."""
    r.app = 'Reg'; N = r.up(3); n = env('COUNT', 2000); print(N[2]('burst', 'register', 'x', n, 2000), N[0]('burst', 'register', 'x', n, 2000), N[0]('burst', 'start', 'w', 50, 100)); N[2].pause()
    v = [f.result(100) for f in (N[0].ask('burst', 'register', 'x', n, 10000), N[0].ask('burst', 'register', 'y', 100, 20))]; print(v)
    return 'NoMajority' in str(v) or 'failed' in str(v)
