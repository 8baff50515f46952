from rig.data import *
from rig.operations import *
Data.pause = .04
def procedures(r, control):
    """The guide's procedures in a random order, under load. SEED, N, SECS and ONLY come from the environment."""
    E = os.environ.get; R = random.Random(int(E('SEED', 1))); r.env = {'TROUPE_NODE_SHARDS': '48', 'TROUPE_NODE_REPAIR_AFTER_S': E('REPAIR', '25')}; r.options = ['-Dpad=' + E('PAD', '700')]
    r.found(int(E('N', 5))); d = Data(r, keys=14); d.delay = (2, 15); assert r.well(); d.fill('idle', 3); out = []; guards = {}; stop = time.time() + int(E('SECS', 400)); failed = False
    def up(xs):
        if not r.start(xs, secs=70): log(r.troupe('status', at=xs[0])); raise Exception('NOT BACK')
    def well(**k):
        if not r.well(80, **k): raise Exception('NOT WELL')
    def toggle():
        def one(g):
            want = not guards.get(g); guards[g] = want if random.choice(r.live())('Dur.begin' if want else 'Dur.end', g).startswith('ok') else None
        each(one, [f'g{i}' for i in random.sample(range(60), 15)])
    for step in itertools.count():
        if time.time() > stop or E('PLAN') and step >= len(E('PLAN').split()): break
        live = r.live(); x, y = R.sample(live, 2); op = E('PLAN').split()[step % len(E('PLAN').split())] if E('PLAN') else R.choice(E('ONLY', 'roll add drain drain2 return replace removed downed stopall killall zone address moveall putback restore snapshots drainroll').split())
        if op in ('drain', 'removed', 'downed', 'drainroll') and len(live) < 4 or op == 'drain2' and len(live) < 5 or op in ('add', 'return') and len(live) > 5 or op == 'return' and not out: continue
        log('=====', op, x.name, y.name, [n.name for n in live]); toggle(); d.load(4, f's{step % 3}-'); time.sleep(2)
        if op == 'roll':
            for n in live: n.term(); up([n])
        if op == 'add': up([r.add()])
        if op == 'return': up([out.pop(0)])
        if op in ('drain', 'drain2', 'drainroll'):
            def drain(n):
                if r.admin('drain', n.name, at=n)[0] == 0: n.up = False; n.p.wait(100); out.append(n)
            t = threading.Thread(target=lambda: each(drain, [x, y] if op == 'drain2' else [x])); t.start()
            if op == 'drainroll': time.sleep(R.uniform(1, 4)); y.term(); up([y])
            t.join()
        if op == 'replace': x.kill(); x.wipe(); x.setting('machine', f'm{step}'); up([x])
        if op == 'removed': x.kill(); time.sleep(30); toggle(); up([x])
        if op == 'downed': x.kill(); time.sleep(4); r.admin('down', '--yes', x.name); out.append(x)
        if op == 'stopall': log(each(Node.term, live)); up(live)
        if op == 'stopseq':
            for n in R.sample(live, len(live)): log(n.name, n.term())
            up(live)
        if op == 'killall': each(Node.kill, live); up(live)
        if op == 'zone': x.term(); x.setting('zone', R.choice('abcd')); up([x])
        if op == 'address': x.term(); x.setting('address', f'127.0.0.{step + 2}:{7400 + x.i}'); up([x])
        if op == 'moveall':
            each(Node.term, live)
            for n in live: n.backup(f'm{step}'); n.put_back(f'm{step}'); n.setting('machine', f'm{step}{n.name}')
            up(live)
        if op == 'putback':
            x.snapshot(f'p{step}'); time.sleep(5); toggle(); x.term(); x.put_back(f'p{step}'); up([x])
        if op in ('restore', 'snapshots'):
            d.stop(); time.sleep(2); t = time.time() - 1
            if r.well(20, quiet=True):
                kinds = d.kinds; d.kinds = [k for k in kinds if k not in ('Dur.book', 'Dur.post')]; d.load(4, f's{step % 3}-')
                for n in R.sample(live, len(live)):
                    if op == 'restore': n.term(); n.backup(f'b{step}'); up([n]); well()
                    else: n.snapshot(f'b{step}'); time.sleep(R.choice([0, 2, 5]))
                time.sleep(3); d.stop(); was = dict(guards); toggle(); guards.clear(); guards.update(was); each(Node.term, live); d.forget_after(t); d.kinds = kinds
                r.restore(live, f'c{step}', f'b{step}'); r.setting(r.dir + '/c/cluster.properties', 'cluster', f'c{step}')
                for n in out: n.wipe()
                up(live); r.settle(); d.load(4, f's{step % 3}-'); time.sleep(4)
            else: d.load(1)
        well(); d.stop(); failed |= bool(d.check()) | bool(d.unheard(20))
        seeds = ', '.join(re.search(r'(?m)^address = (.*)', open(n.file).read())[1] for n in r.live())
        for f in [n.file for n in r.nodes] + [r.dir + '/c/cluster.properties']: r.setting(f, 'seeds', seeds)
        for _ in range(25):
            run = [g for n in r.live() for g in n('Dur.running').split(',') if g]; wrong = {g: (w, run.count(g)) for g, w in guards.items() if w is not None and run.count(g) != w}
            if not wrong: break
            time.sleep(1)
        else: log('ENTITIES WRONG', wrong); failed = True
    return failed
