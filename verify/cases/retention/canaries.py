import glob
from rig.data import *
from rig.operations import *
FINDS = ['two-canaries', 'other-returns']
def five(r, n=5, repair=10):
    assert r.troupe('init', r.dir + '/c', *map(r.plan, range(1, n + 1)))[0] == 0
    r.nodes = [r.kind(r, i) for i in range(1, n + 1)]
    for x in r.nodes: x.setting('repair-after-s', repair)
    assert r.start(r.nodes); return list(r.nodes)
def aged(r, x, age):
    if x.up: x.term()
    r.options = ['-Dunexported=true', f'-Dage={age}']; assert r.start([x])
def left(r, n=10): return sum(len(json.loads(sure(r, 'Dur.posts', f't{i}'))[0]) for i in range(n))
def watch(r, secs):
    end = time.time() + secs
    while (n := left(r)) and time.time() < end: time.sleep(3)
    log('posts left:', n); return n
def said(r, text): log(sp.run(f'grep -h "{text}" {r.dir}/n*.log | head -3', shell=True, capture_output=True, text=True).stdout)
def begin_long(r, repair):
    r.options = ['-Dunexported=true', '-Dage=10']; ns = five(r, repair=repair); r.well(); aged(r, ns[4], 86400); r.well()
    assert ns[0]('Dur.many', 't', 10) == '10'; return ns
def sure(r, *a):
    for _ in range(40):
        x = random.choice(r.live())(*a)
        if not x.startswith('ERROR'): return x
        time.sleep(.5)
    raise Exception(x)
def members(r): return re.findall(r'(?m)^(n\d+) ', r.troupe('status', at=r.live()[0])[1])
def removed(r, x):
    end = time.time() + 90
    while x.name in members(r): assert time.time() < end; time.sleep(3)
    assert r.well()
E = os.environ.get
def warnings(r, n=14):
    c = collections.Counter(re.sub(r'\d+', 'N', re.sub(r'#\w+', '', l))[:230].strip() for x in r.nodes if os.path.exists(f'{r.dir}/{x.name}.log') for l in open(f'{r.dir}/{x.name}.log', errors='replace') if re.search('ERROR|Exception', l))
    for l, k in c.most_common(n): log('  LOG', k, l)
def brief(r, x=None): return ' | '.join(l[:170] for l in r.troupe('status', at=x or r.live()[0])[1].splitlines() if not re.match(r'NODE|n\d+ +up ', l))[:900]
def damage(x, R, pattern=None, hows='flip cut empty zero delete'):
    files = sorted(f for p in (pattern or R.choice(['logs/*.log', 'logs/journal-*', 'logs/*.sst logs/volume-*', 'logs/[A-KM-Z]*', 'state/*.log', 'state/*.sst', 'state/[A-KM-Z]*', '*', 'membership/*', '*/*'])).split() for f in glob.glob(f'{x.data}/{p}') if os.path.isfile(f) and os.path.getsize(f) and 'damaged' not in f)
    if not files: return
    f = R.choice(files); how = R.choice(hows.split()); size = os.path.getsize(f); at = R.randrange(size); log('DAMAGE', x.name, f[len(x.data):], how, at, 'of', size)
    if how == 'delete': return os.remove(f)
    with open(f, 'r+b') as o:
        o.seek(at)
        if how == 'flip': b = o.read(1)[0]; o.seek(at); o.write(bytes([b ^ 4]))
        elif how == 'zero': o.seek(at & ~4095); o.write(bytes(min(4096, size - (at & ~4095))))
        else: o.truncate(at if how == 'cut' else 0)
def two_canaries(r, control):
    """Only n5 and n6 have the kind, for a day. n6 dies and is removed, n5 is drained, and the rest declare the kind for 10 s. In the control n5 never has the kind."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Dunexported=true', '-Dundeclared=true']; ns = five(r, 6, 15); r.well()
    for x in ns[4 + control:]: assert x('Dur.declare', 86400) == 'ok'
    time.sleep(2); assert ns[5]('Dur.many', 't', 10) == '10'; ns[5].kill(); time.sleep(20); removed(r, ns[5])
    assert r.admin('drain', 'n5')[0] == 0; ns[4].up = False
    for x in ns[:4]: assert x('Dur.declare', 10) == 'ok'
    said(r, 'removed while'); return watch(r, 80) < 10
def other_returns(r, control):
    """n5 and n6 ask for a day, the rest for 10 s. Both are removed. n5 comes back with 10 s. In the control n5 always had 10 s."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Dunexported=true', '-Dage=10']; ns = five(r, 6, 15); r.well()
    for x in ns[4 + control:]: aged(r, x, 86400); r.well()
    assert ns[0]('Dur.many', 't', 10) == '10'
    for x in ns[4:]: x.kill()
    for x in ns[4:]: removed(r, x)
    assert left(r) == 10; aged(r, ns[4], 10); n = watch(r, 80); said(r, 'removed while'); return n < 10
def shrinks(r, control):
    """Downs, removals, drains and adds. As soon as `status` has no problem, as many disks are emptied as the manual allows. Nothing may be lost, recorded as lost, or stay unwell."""
    R = random.Random(int(E('SEED', 1))); r.env = {'TROUPE_NODE_SHARDS': E('SHARDS', '48'), 'TROUPE_NODE_REPAIR_AFTER_S': '25'}; r.options = ['-Dnoise=' + E('PAD', '3000'), '-Dbytes=600000']
    new = r.checkout; r.checkout = E('OLD_CHECKOUT') if 'upgrade' in E('PLAN', '') else new
    r.found(5); d = Data(r, keys=16); d.delay = (2, 10); assert r.well(); d.fill('idle', 4); out = []; three = True
    log('trimmed', sum(int(x) for x in each(lambda _: r.nodes[0]('Dur.many', 't', 10), range(400), 4)))
    since = 0
    def fine(secs=90):
        end = time.time() + secs
        while time.time() < end:
            s = r.status(R.choice(r.live())); p = [p for p in s['problems'] if not p.startswith('Only three')] + s.get('removed', [])
            if not p: return
            time.sleep(.05)
        log('NEVER WELL', p); raise Exception('not well')
    for op in E('PLAN', 'down add remove add down2 add add down remove add add drain add').split():
        live = r.live(); x, y = R.sample(live, 2); log('=====', op, x.name, y.name, [n.name for n in live]); d.load(4); time.sleep(2)
        if op in ('down', 'down2'):
            xs = [x, y] if op == 'down2' else [x]; each(Node.kill, xs); time.sleep(3.5); log(r.troupe('down', '--yes', *[n.name for n in xs], at=r.live()[0])[0]); out += xs
        if op == 'remove': x.kill(); time.sleep(5); out.append(x)
        if op == 'drain': assert r.admin('drain', x.name, at=x)[0] == 0; x.up = False; x.p.wait(100); out.append(x); three = len(live) > 5
        if op == 'add':
            n = out.pop(0) if out else r.add()
            if R.random() < .5: n.wipe()
            assert r.start([n]); three |= len(r.live()) >= 5
        if op == 'upgrade': each(Node.kill, live); r.checkout = new; three = len(live) > 4; assert r.start(live)
        if op == 'restore':
            assert r.well(quiet=True); t = time.time() - 2; tag = f'b{int(t)}'
            for n in live: n.snapshot(tag); time.sleep(1)
            d.stop(); each(Node.kill, live); d.forget_after(t); r.restore(live, tag, tag); r.setting(r.dir + '/c/cluster.properties', 'cluster', tag); each(Node.wipe, out); assert r.start(live) and r.settle(); since = time.time(); d.load(4)
        if r.checkout != new: fine(); d.stop(); continue
        fine(); xs = R.sample(r.live(), 2 if three and len(r.live()) > 3 else 1); log('well; emptying', [n.name for n in xs])
        each(Node.kill, xs); each(Node.wipe, xs)
        if not r.start(xs, secs=40): log(brief(r)); log(r.troupe('confirm', '--yes', *[n.name for n in xs], at=r.live()[0])); assert all(each(Node.ready, xs))
        fine(); d.stop(); text = brief(r); log(text); bad = d.check(15)
        per = collections.defaultdict(set)
        for (k, key), ops in d.ops.items():
            if k in ('Dur.post', 'Dur.book'): per[k, key] |= {re.sub(r'\d+$', '', o['r']) for o in ops.values() if o['ok'] and o['at'] > since}
        log('kept of the trimmed', left(r)); moved = [v for v in per.values() if len(v) > 1]
        if bad or moved or 'MAY BE LOST' in text: log('epochs', moved[:3]); warnings(r); return True
    warnings(r); return d.unheard()
def sh(*a, **k): return sp.run(a, check=True, capture_output=True, text=True, **k).stdout
def authority(r, control):
    """The manual's renewal and its replacement of the authority, under load, and then an `add`."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; ns = r.found(3); d = Data(r, keys=6); d.delay = (1, 5); assert r.well(); d.load(2); c, new = r.dir + '/c', r.dir + '/new'; log(os.listdir(c), os.listdir(c + '/n1'))
    def roll(f):
        for x in ns:
            f(x)
            if not E('HOT'): x.term(); assert r.start([x])
            else: time.sleep(2); y = ns[x.i % 3]; y.term(); assert r.start([y])
            assert r.well()
    assert r.troupe('init', new, *map(r.plan, (1, 2, 3)))[0] == 0; ca = open(new + '/ca.pem').read()
    roll(lambda x: open(x.folder + '/ca.pem', 'a').write(ca)); open(c + '/ca.pem', 'a').write(ca)
    roll(lambda x: [(shutil.copy(f'{new}/{x.name}/{x.name}.{e}', x.folder), time.sleep(1.5)) for e in ('pem', 'key')])
    roll(lambda x: open(x.folder + '/ca.pem', 'w').write(ca)); open(c + '/ca.pem', 'w').write(ca)
    log('add before ca.key:', r.troupe('add', c, r.plan(9))); shutil.copy(new + '/ca.key', c)
    assert r.start([r.add()]) and r.well(); d.stop(); warnings(r); return d.check() or d.unheard()
def in_turn(r, control):
    """Three disks are emptied, each as soon as the node before is ready, and with CRASH=1 all nodes crash before the third. Lost posts must be warned of, and `accept-loss` must end that."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Dunexported=true', '-Dnoise=20000']; ns = five(r, 5, 600); r.well()
    ok = sum(int(ns[0]('Dur.many', 't', 100)) for _ in range(300)); assert r.well(quiet=True)
    for x in ns[2 + control:]:
        xs = ns if E('CRASH') and x is ns[-1] else [x]; each(Node.kill, xs); x.wipe(); r.start(xs); log(x.name, brief(r, ns[0])[:400])
    r.well(50); text = r.troupe('status', at=ns[0])[1]
    have = sum(each(lambda i: len(json.loads(sure(r, 'Dur.posts', f't{i}'))[0]), range(100))); warned = 'DURABLE POSTS MAY BE LOST' in text; log('read', have, 'of', ok, 'warned', warned)
    well = r.settle(); log('posted', ns[0]('Dur.many', 't', 100), brief(r)); warnings(r); return have < ok and not warned or control and warned or not well
def expiry(r, control):
    """n3's certificate ends while it runs, a peer restarts, and it is renewed in place."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; ns = r.found(3); x = ns[2]; d = Data(r, keys=6); d.delay = (1, 5); assert r.well(); d.fill(); c = r.dir + '/c'; good = {e: open(f'{x.folder}/n3.{e}').read() for e in ('pem', 'key')}
    open(c + '/cnf', 'w').write(f'[ca]\ndefault_ca=d\n[d]\ndatabase={c}/db\nserial={c}/serial\nnew_certs_dir={c}\ndefault_md=sha256\npolicy=p\n[p]\ncommonName=supplied\n'); open(c + '/db', 'w'); open(c + '/serial', 'w').write('01\n')
    sh('openssl', 'req', '-new', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=n3', '-keyout', x.folder + '/n3.key', '-out', c + '/csr'); end = time.time() + 15
    sh('openssl', 'ca', '-batch', '-notext', '-config', c + '/cnf', '-cert', c + '/ca.pem', '-keyfile', c + '/ca.key', '-in', c + '/csr', '-enddate', time.strftime('%y%m%d%H%M%SZ', time.gmtime(end)), '-out', x.folder + '/n3.pem')
    time.sleep(3); said = brief(r); log(said); bad = 'certificate of n3' not in said; time.sleep(end + 2 - time.time()); said = brief(r); log(said); bad |= 'certificate ended' not in said
    ns[0].term(); ns[0].start(); time.sleep(20); log(brief(r, ns[1]))
    for e, text in good.items(): open(f'{x.folder}/n3.{e}', 'w').write(text)
    bad |= not (ns[0].ready() and r.well(40)); d.fill(); warnings(r); return bad or d.check()
