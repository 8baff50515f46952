from rig.data import *
from rig.operations import *
FINDS = ['lost-limit']
def sure(r, *a):
    for _ in range(40):
        x = random.choice(r.live())(*a)
        if not x.startswith('ERROR'): return x
        time.sleep(.5)
    raise Exception(x)
def epochs(r, control):
    """Three restores, then every pair of position and limit against a model."""
    r.options = ['-Dunexported=true', '-Dpad=' + os.environ.get('PAD', '0')]
    ns = r.found(3); ids = itertools.count(1); T = [f't{i}' for i in range(16)]
    kept = {t: [] for t in T}; marks = {t: [] for t in T}
    def post(t, e, lost=False):
        v = next(ids); p = sure(r, 'Dur.post', t, v)[3:]
        if not lost: kept[t].append((f'{v}@{p}', e))
        marks[t].append((p, len(kept[t]), e, lost))
    for e in range(4):
        def fill(t):
            if int(t[1:]) >> e & 1 or random.random() < .6: marks[t].append((sure(r, 'Dur.head', t), len(kept[t]), e, False))
            for _ in range(3 * (int(t[1:]) >> e & 1)): post(t, e)
        each(fill, T)
        if e == 3: break
        r.well(quiet=True); time.sleep(1.5)
        for x in ns: x.snapshot(f'b{e}')
        each(lambda t: random.random() < .6 and post(t, e, True), T)
        for x in ns: x.kill()
        r.restore(ns, f'c{e}', f'b{e}'); assert r.start(ns); r.settle()
    bad = []
    def one(a):
        t, f, l = a; got = random.choice(ns)('Dur.replay', t, f[0], l[0]).split()
        want = [m for m, _ in kept[t][max(f[1], l[1]):]]
        if [g for g in got if '@' in g] != want or got[-1:] != ['Live'] or (f[3] and 'Gap' not in got) or (f[2] == 3 and l[1] <= f[1] and 'Gap' in got): bad.append((t, f, l, got[:20], want))
    for turn in range(2):
        jobs = [(t, f, l) for t in T for f in marks[t] + [('7777777777777777-2', 0, -1, True), (sure(r, 'Dur.head', t) + '9', 0, -1, True)] for l in marks[t] + [('-', 0, -1, False)]]
        if turn: random.shuffle(jobs)
        each(one, jobs, 40); log(len(jobs), 'replays; bad', len(bad))
        log(collections.Counter((b[0], b[2], b[3][-1:] == ['Live']) for b in bad))
        for b in [b for b in bad if not b[2][3]][:12]: log(b)
        time.sleep(5)
    return bad
def lost_limit(r, control):
    """A subscriber joins a topic that is newer than the first backup. The control joins before it."""
    r.options = ['-Dunexported=true']; ns = r.found(3); sure(r, 'Dur.post', 'other', 9)
    def backup(tag):
        assert r.well(quiet=True); time.sleep(1.5)
        for x in ns: x.snapshot(tag)
    def restore(tag):
        for x in ns: x.kill()
        r.restore(ns, tag, tag); assert r.start(ns) and r.settle()
    if not control: backup('one')
    joined = sure(r, 'Dur.head', 't')
    if control: backup('one')
    restore('one'); at = [sure(r, 'Dur.post', 't', v)[3:] for v in (1, 2, 3)]; backup('two'); restore('two'); sure(r, 'Dur.post', 't', 4)
    got = [e.split('@')[0] for e in ns[0]('Dur.replay', 't', at[0], joined).split()]
    log('history', sure(r, 'Dur.page', 't', '-', 10), 'resumed after 1:', got); assert got[-1] == 'Live'; return '2' not in got
