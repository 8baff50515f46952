from rig.data import *
from rig.operations import *
FINDS = ['one-lowers', 'canary']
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
def one_lowers(r, control):
    """n5 asks for a day, n4 for 20 s, the rest for 10 s. n5 is removed, and n4 alone goes to 15 s. The control restarts it unchanged."""
    ns = begin_long(r, 25); aged(r, ns[3], 20); r.well(); ns[4].kill(); time.sleep(25); removed(r, ns[4]); assert left(r) == 10
    aged(r, ns[3], 20 if control else 15); return watch(r, 50) < 10
def canary(r, control):
    """Only n5 has the kind yet, for a day. It dies and is removed, and the others declare it for 10 s. In the control it is not removed."""
    r.options = ['-Dunexported=true', '-Dundeclared=true']; ns = five(r, repair=600 if control else 15); r.well()
    assert ns[4]('Dur.declare', 86400) == 'ok'; time.sleep(2); n = ns[4]('Dur.many', 't', 10); assert n == '10', n
    ns[4].kill(); time.sleep(20)
    if not control: removed(r, ns[4])
    for x in ns[:4]: assert x('Dur.declare', 10) == 'ok'
    said(r, 'removed while'); return watch(r, 80) < 10
def down_then_restart(r, control):
    """The node that took `down n5` crashes once the view has the declaration, and restarts. The control lets it be."""
    ns = begin_long(r, 600); log(ns[0]('Dur.many', 'more', 20000)); ns[4].kill(); time.sleep(5)
    t = threading.Thread(target=lambda: r.admin('down', '--yes', 'n5', at=ns[3])); t.start(); seen = None
    while t.is_alive():
        row = [m for v in r.status(ns[0]).values() if isinstance(v, list) for m in v if isinstance(m, dict) and m.get('name') == 'n5']
        if row != seen: log(str(row)[:300]); seen = row
        if re.search('declared|"down"', json.dumps([list(m.values()) for m in row]).lower()): break
    else: raise Exception('missed the declaration')
    if not control: ns[3].kill(); aged(r, ns[3], 10)
    t.join(); removed(r, ns[4]); assert ns[0]('Dur.many', 't', 10) == '10'; said(r, 'removed while'); return watch(r, 75)
def upgrade(r, control):
    """An upgrade from $BASE, the removal of the node with the longer age, a power cut, a restore and a late `down`."""
    base = os.environ['BASE']; r.options = ['-Dunexported=true']; ns = r.found(5, base); r.well(checkout=base); assert ns[0]('Dur.many', 't', 10) == '10'
    d = Data(r, 6); d.fill()
    for x in ns: x.kill(); x.setting('repair-after-s', 20)
    ns[4].start(); r.options = ['-Dunexported=true', '-Dage=10']; assert r.start(ns[:4]) and ns[4].ready(); ns[4].kill(); time.sleep(20); removed(r, ns[4]); bad = watch(r, 20) < 10
    ns = ns[:4]; r.well(quiet=True)
    for x in ns: x.snapshot()
    for x in ns: x.kill()
    assert r.start(ns); bad |= watch(r, 30) < 10
    for x in ns: x.kill()
    r.restore(ns, 'two'); assert r.start(ns); r.settle(); bad |= watch(r, 70) < 10; bad |= bool(d.check())
    r.admin('down', '--yes', 'n5'); return watch(r, 50) or bad
def ragged(r, control):
    """Snapshots under load, a restore with load from the first moment, and crashes straight after it."""
    ns = five(r, repair=60); r.well(); d = Data(r, 12, ['Dur.book', 'Dur.post', 'Dur.save', 'Ops.add']); bad = False
    for e in range(2):
        d.fill(); r.well(quiet=True); time.sleep(1); t = time.time(); d.load(12)
        for x in ns: time.sleep(1.5); x.snapshot(f'b{e}')
        d.stop(); d.forget_after(t)
        for x in ns: x.kill()
        r.restore(ns, f'c{e}', f'b{e}'); d.load(12); assert r.start(ns); time.sleep(1)
        for x in (xs := ns if e else ns[:2]): x.kill()
        assert r.start(xs); bad |= not r.settle(); d.stop(); bad |= bool(d.check())
        heads = lambda: [sure(r, 'Dur.head', f'k{i}') for i in range(12)]; before = heads()
        for xs in ns[:2], ns[3:]:
            for x in xs: x.kill(); x.wipe()
            assert r.start(xs); bad |= not r.well(quiet=True)
        log('same heads', before == heads()); bad |= bool(d.check()) or before != heads()
    return bad
def read_back(r, control):
    """More keys than may be read back, a power cut, and retries of the last ones."""
    r.jvm = ['-Xmx128m', '-Xms128m']; r.options = ['-Dunexported=true']; ns = r.found(3); r.well(); T = [f't{i}' for i in range(48)]
    log(each(lambda x: x('Dur.flood', x.name, len(T), 240, 1500000, timeout=300), ns))
    old, T = T[:-12], T[-12:]
    first = dict(zip(T, each(lambda t: ns[0]('Dur.post', t, 1), T))); t0 = time.time()
    for x in ns: x.kill()
    assert r.start(ns); bad = 0
    for _ in range(3): log(collections.Counter(g[:2] if g[:2] == 'ok' else g[:40] for g in each(lambda t: random.choice(ns)('Dur.post', t, 1), old, 48)))
    while time.time() - t0 < 110:
        got = each(lambda t: random.choice(ns)('Dur.post', t, 1), T, 48); c = collections.Counter(g[:40] if g[:2] != 'ok' else 'same' if g == first[t] or first[t][:2] != 'ok' else 'MOVED' for t, g in zip(T, got))
        log(round(time.time() - t0), dict(c)); bad += c['MOVED'] * (time.time() - t0 < 60); time.sleep(8)
    said(r, 'OutOfMemory'); return bad or len(r.live()) < 3
def down_after_cut(r, control):
    """After a power cut, n5 is declared down, as the manual says."""
    ns = begin_long(r, 600)
    for x in ns: x.kill()
    r.options = ['-Dunexported=true', '-Dage=10']
    for x in ns[:4]: x.start()
    time.sleep(15); r.admin('down', '--yes', 'n5', at=ns[3]); assert all(each(lambda x: x.ready(), ns[:4])); removed(r, ns[4]); said(r, 'removed while'); return watch(r, 75)
def heavy(r, n=5):
    r.options = ['-Dunexported=true', '-Dpad=20000']; ns = five(r, n, 600); r.well()
    ok = sum(int(ns[0]('Dur.many', 't', 100)) for _ in range(100)); log('accepted', ok); assert r.well(quiet=True); return ns, ok
def silent(r, ok):
    r.well(40); have = sum(each(lambda i: len(json.loads(sure(r, 'Dur.posts', f't{i}'))[0]), range(100))); code, text = r.admin('status')
    log('read', have, 'of', ok); return have < ok and 'DURABLE POSTS MAY BE LOST' not in text
def wipes(r, control):
    """Three disks are replaced, each as soon as the node before is ready."""
    ns, ok = heavy(r)
    for x in ns[2 + control:]: x.kill(); x.wipe(); assert r.start([x]); log(x.name, 'is ready')
    return silent(r, ok)
def down_and_wipe(r, control):
    """Two nodes of six are declared down, and a third disk is replaced while their data is copied. The control waits for the copy."""
    ns, ok = heavy(r, 6); ns[4].kill(); ns[5].kill(); time.sleep(4)
    t = threading.Thread(target=lambda: r.admin('down', '--yes', 'n5', 'n6')); t.start(); t.join(); log(r.status(ns[0]).get('problems'))
    if control: assert r.well(90, quiet=True)
    ns[3].kill(); ns[3].wipe(); assert r.start([ns[3]]); return silent(r, ok)
def slow_then_dead(r, control):
    """All nodes stall in turn, and then two freeze. Every write must be acknowledged within 5 s."""
    ns = five(r, repair=600); r.well(); d = Data(r, 20, ['Ops.add', 'Ops.inc', 'Ops.put']); d.fill(); d.load(12)
    for turn in range(6):
        for _ in range(2):
            for x in ns: x.p.send_signal(signal.SIGSTOP); time.sleep(.4); x.p.send_signal(signal.SIGCONT)
        xs = random.sample(ns, 2)
        for x in xs: x.up = False
        time.sleep(.7)
        for x in xs: x.p.send_signal(signal.SIGSTOP)
        time.sleep(7)
        for x in xs: x.p.send_signal(signal.SIGCONT)
        time.sleep(4)
        for x in xs: x.up = True
    d.stop(); ops = [o for v in d.ops.values() for o in v.values()]; worst = max(o['end'] - o['at'] for o in ops)
    log('worst', worst, collections.Counter(o['r'][:150] for o in ops)); return d.check() or worst > 5
