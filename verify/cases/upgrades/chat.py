from rig.data import *
from rig.operations import *
E = os.environ.get
def OLD(): return os.environ['OLD_CHECKOUT']
def warnings(r, n=14):
    c = collections.Counter(re.sub(r'\d+', 'N', l)[:260].strip() for x in r.nodes if os.path.exists(f'{r.dir}/{x.name}.log') for l in open(f'{r.dir}/{x.name}.log') if re.search('WARN|ERROR|Exception', l))
    for l, k in c.most_common(n): log('  LOG', k, l)
def positions(r, d):
    bad = 0
    for (kind, key), ops in list(d.ops.items()):
        if kind in ('Dur.post', 'Dur.book'):
            for v, _, p in json.loads(d.read(kind, key, 0))[0]:
                if ops[v]['ok'] and ops[v]['r'][3:] != p: bad += 1; ex = key, ops[v]['r'], p
    log('positions changed', bad, bad and ex); rows = {e for e in r.events if e.startswith('at ')}; log('export rows', len(rows), 'messages', len({e.split()[1] for e in rows}))
def upgrade(r, control):
    r.env = {'TROUPE_NODE_SHARDS': '48'}; r.options = ['-Dpad=700']
    ns = r.found(5, OLD()); d = Data(r, keys=10); d.delay = (2, 40); assert r.well(checkout=OLD()); r.compiled(r.checkout); d.fill('idle', 12); time.sleep(2); t = time.time() - 1; assert r.well(quiet=True, checkout=OLD())
    d.load(6)
    for x in ns: time.sleep(1); x.snapshot()
    each(Node.kill, ns); d.stop(); assert r.start(ns) and r.well(); d.unheard(); d.check(); positions(r, d); d.fill(); d.check()
    each(Node.term, ns); d.forget_after(t); r.restore(ns, 'second'); assert r.start(ns) and r.settle(); d.check(); d.fill('idle'); d.check(); d.unheard(); positions(r, d)
    log('back to old'); each(Node.term, ns); d.forget_after(t); r.restore(ns, 'third'); assert r.start(ns, OLD()) and r.settle(); d.check(); d.fill('idle'); d.check(); positions(r, d)
    log('up again'); each(Node.term, ns); assert r.start(ns) and r.well(); d.check(); positions(r, d); d.fill('idle'); d.check(); d.unheard(); positions(r, d); warnings(r)
