from rig.data import *
from rig.operations import *
from upgrades.chat import E, warnings
FINDS = ['add-floods']
def idle():
    rows = [list(map(int, l.split()[1:9])) for l in open('/proc/stat') if l[:3] == 'cpu' and l[3] != ' ' and int(l.split()[0][3:]) in os.sched_getaffinity(0)]
    return sum(x[3] + x[4] for x in rows), sum(map(sum, rows))
def add_floods(r, control):
    """N nodes hold 500 topics of 600 KB, and one is added under a trickle of posts and reads. The loopback carries RATE. In the control the messages are tiny."""
    r.options = ['-Dpad=' + ('40' if control else '40000'), '-Dunexported=true', '-Xmx1g']; r.jvm = ['-XX:TieredStopAtLevel=4']
    ns = r.found(int(E('N', 3))); d = Data(r, keys=250, kinds=['Dur.post', 'Dur.book']); assert r.well(); d.fill(times=int(E('TIMES', 15))); assert r.well(quiet=True)
    sp.run(f'tc qdisc add dev lo root tbf rate {E("RATE", "50mbit")} burst 256k latency 20ms'.split(), check=True)
    def timed(f): t = time.time(); a = f(); return 'ok' if not a.startswith('ERROR') else re.sub(r'\d+', 'N', a)[-60:], time.time() - t
    def round():
        before = idle(); jobs = [(k, f'k{i}') for i in random.sample(range(250), 8) for k in ('Dur.post', 'Dur.book', 'Dur.page')]
        got = each(lambda j: timed(lambda: random.choice(ns)(*j, *(['-', 1] if j[0] == 'Dur.page' else [next(d.ids)]))), jobs, 24); p = r.status(ns[0])['problems']; time.sleep(2); now = idle()
        log(dict(collections.Counter(f'{j[0]} {a}' for j, (a, _) in zip(jobs, got))), f'slowest {max(t for _, t in got):.1f} s; cores {100 * (now[0] - before[0]) // (now[1] - before[1])}% idle;', p); return sum(a != 'ok' for a, _ in got), p
    assert not round()[0] + round()[0]; assert r.start([r.add()]); log('a node is added'); end = time.time() + int(E('SECS', 90)); failed = calm = 0
    while time.time() < end and calm < 4: n, problems = round(); failed += n; calm = 0 if problems else calm + 1
    ended = sum('WARN OpenStreams' in l for x in r.nodes for l in open(f'{r.dir}/{x.name}.log')); warnings(r, 8)
    log(failed, 'requests failed;', ended, 'streams ended;', int(re.search(r'Sent (\d+)', sp.getoutput('tc -s qdisc show dev lo'))[1]) >> 20, 'MB sent;', 'caught up' if calm else 'NOT CAUGHT UP'); return failed > 0 or ended > 0
