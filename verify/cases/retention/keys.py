import struct
from rig.data import *
from rig.operations import *
from retention.epochs import sure
from retention.limits import five, said
import struct
def keys(r, control):
    """Keyed posts under clock steps, kills and pauses. Each is retried up to 56 s later, and must keep its position."""
    sp.run(['gcc', '-shared', '-fPIC', '-o', r.dir + '/clock.so', APPS + '/clock.c'], check=True)
    def shift(x, s):
        with open(f'{r.dir}/{x.name}.clock', 'r+b') as f: f.write(struct.pack('q', s))
    class Skewed(Node):
        def start(s, c=None):
            f = f'{r.dir}/{s.name}.clock'
            if not os.path.exists(f): open(f, 'wb').write(bytes(8))
            r.env = {'LD_PRELOAD': r.dir + '/clock.so', 'CLOCK_FILE': f}; return super().start(c)
    r.kind = Skewed; r.options = ['-Didle=2']; ns = r.found(3); r.well(); d = Data(r, 60, ['Dur.book', 'Dur.post']); shift(ns[0], -120); shift(ns[1], 120)
    d.load(5); bad = []; done = set()
    def retry(a):
        (kind, key), v, op = a; got = random.choice(r.live())(kind, key, v)
        if got[:2] == 'ok' and got != op['r']: bad.append((kind, key, v, op['r'], got, time.time() - op['at']))
    def retries():
        while d.on:
            due = [(k, v, op) for k, ops in list(d.ops.items()) for v, op in list(ops.items()) if op['ok'] and v not in done and 30 + v % 24 < time.time() - op['at'] < 55][:40]
            done.update(a[1] for a in due); each(retry, due, 40); time.sleep(.3)
    t = threading.Thread(target=retries); t.start(); time.sleep(95); log('steady skew', len(done), bad[:3])
    for i in range(22):
        x = random.choice(ns)
        if i % 8 == 3: x.kill(); time.sleep(5); r.start([x])
        elif i % 8 == 7: x.p.send_signal(signal.SIGSTOP); time.sleep(4); x.p.send_signal(signal.SIGCONT)
        else:
            for y in random.sample(ns, random.randint(1, 3)): shift(y, random.choice([-200, 0, 90, 90 * i]))
        time.sleep(4)
    d.stop(); t.join(); log('retried', len(done), 'moved', len(bad), bad[:5]); return d.check() or bad
def short(r, control):
    """A small withBytes under restarts and emptied disks. History must be the newest posts, with no hole."""
    r.options = ['-Dunexported=true', '-Dpad=2000', '-Dbytes=60000']; ns = five(r, repair=60); r.well(); d = Data(r, 12, ['Dur.book']); d.load(8); bad = []
    def check():
        for (kind, key), ops in list(d.ops.items()):
            ok = {v: int(op['r'].rsplit('-', 1)[1]) for v, op in list(ops.items()) if op['ok']}; got = json.loads(sure(r, 'Dur.bookings', key))[0]; now = time.time()
            counts = [m[1] for m in got]; have = {m[0] for m in got}; owed = set(sorted(ok, key=ok.get)[-20:]) | {v for v in ok if now - ops[v]['at'] < 70}
            if owed - have or counts != list(range(counts[0], counts[-1] + 1)): bad.append((key, owed - have, counts))
        log('check', counts[0], counts[-1], bad[:2])
    time.sleep(80); end = time.time() + 130
    while time.time() < end:
        xs = random.sample(ns, random.choice([1, 2, 2, 5])); wipe = len(xs) < 5 and random.random() < .5; log('restart', len(xs), wipe)
        for x in xs: x.kill(); wipe and x.wipe()
        assert r.start(xs); check(); assert r.well()
    d.stop(); check(); said(r, 'Exception'); return bad
def expired(r, control):
    """How long a restart takes with many expired logs."""
    r.options = ['-Dunexported=true', '-Dage=5']; ns = r.found(3); r.well()
    for i in range(4): log(ns[i % 3]('Dur.many', f'm{i}-', 5000))
    time.sleep(20)
    def cpu(): return [sum(map(int, open(f'/proc/{x.p.pid}/stat').read().split()[13:15])) for x in ns]
    for xs in ns, ns[:1], ns[1:2]:
        for x in xs: x.kill()
        t = time.time(); r.start(xs); a = time.time(); ok = ns[2]('Dur.many', 'm0-', 100); r.well(120); log(len(xs), 'ready', a - t, 'well', time.time() - t, ok, cpu())
