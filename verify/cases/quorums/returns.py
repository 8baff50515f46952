from rig.data import *
from rig.operations import *
E = os.environ.get
def warnings(r, n=14):
    c = collections.Counter(re.sub(r'\d+', 'N', re.sub(r'#\w+', '', l))[:230].strip() for x in r.nodes if os.path.exists(f'{r.dir}/{x.name}.log') for l in open(f'{r.dir}/{x.name}.log', errors='replace') if re.search('ERROR|Exception', l))
    for l, k in c.most_common(n): log('  LOG', k, l)
def brief(r, x=None): return ' | '.join(l[:170] for l in r.troupe('status', at=x or r.live()[0])[1].splitlines() if not re.match(r'NODE|n\d+ +up ', l))[:900]
def homes(r): s = r.status(r.live()[0]); return s.get('view'), [m['homes'] for m in s.get('members', [])]
def until(f, secs=90):
    end = time.time() + secs
    while not f(): assert time.time() < end, 'waited in vain'; time.sleep(.05)
def removed(r, n): until(lambda: len(homes(r)[1]) == n)
def fine(r, secs=90):
    try: until(lambda: not [p for p in r.status(random.choice(r.live()))['problems'] if not p.startswith('Only three')], secs)
    except AssertionError: log('NEVER WELL', brief(r)); warnings(r); raise
def rest(r):
    for _ in range(30):
        fine(r); before = homes(r); time.sleep(2)
        if homes(r) == before: return log('at rest', before)
    raise Exception('never at rest')
def returns(r, control):
    """Nodes are removed for their silence and come back, under load, in the order of PLAN. `upgrade` needs OLD_CHECKOUT."""
    R = random.Random(int(E('SEED', 1))); r.env = {'TROUPE_NODE_SHARDS': E('SHARDS', '32'), 'TROUPE_NODE_REPAIR_AFTER_S': '10'}; r.options = ['-Dnoise=1500']
    plan = E('PLAN').split(); new = r.checkout; r.checkout = E('OLD_CHECKOUT') if 'upgrade' in plan else new
    r.found(int(E('N', 6))); d = Data(r, keys=int(E('KEYS', 16))); d.delay = (2, 10); assert r.well(); d.fill('idle', 3); d.fill(); out = []
    for op in plan:
        live = r.live(); x, y = R.sample(live, 2); log('=====', op, x.name, y.name, [n.name for n in live]); d.load(3); time.sleep(1)
        if op in ('away', 'away2', 'dead'):
            xs = [x, y] if op == 'away2' else [x]; each(R.choice([Node.kill, Node.term]), xs); removed(r, len(live) - len(xs)); out += xs * (op != 'dead')
        if op == 'pause':
            x.up = False; x.p.send_signal(signal.SIGSTOP); removed(r, len(live) - 1); time.sleep(2); x.p.send_signal(signal.SIGCONT); time.sleep(5)
            if x.p.poll() is not None: x.start()
            assert x.ready()
        if op.startswith('back'):
            xs, out = out, []
            if op == 'backempty': each(Node.wipe, xs)
            assert r.start(xs)
            if op == 'backlose': fine(r); log(homes(r)); each(Node.kill, [x, y]); each(Node.wipe, [x, y]); assert r.start([x, y])
            if op == 'backcut': until(lambda: min(homes(r)[1], default=0)); log(homes(r)); all_ = r.live(); each(Node.kill, all_); assert r.start(all_)
            if op == 'backaway': until(lambda: min(homes(r)[1], default=0)); each(Node.kill, xs); removed(r, len(live)); out = xs
        if op == 'add': assert r.start([r.add()])
        if op == 'drain': assert r.admin('drain', x.name, at=x)[0] == 0; x.up = False; x.p.wait(100); out.append(x)
        if op == 'upgrade': each(Node.kill, live); r.checkout = new; assert r.start(live)
        if op == 'cut': each(Node.kill, live); assert r.start(live)
        if op == 'backup':
            d.stop(); time.sleep(2); assert r.well(quiet=True); tag = f'b{int(time.time())}'; R.shuffle(live)
            for n in live:
                n.term(); n.backup(tag)
                if n is not live[-1]: removed(r, len(live) - 1); time.sleep(float(E('AWAY', 2))); assert r.start([n]); fine(r); log('copied', n.name, homes(r))
            each(Node.kill, live); r.restore(live, tag, tag); r.setting(r.dir + '/c/cluster.properties', 'cluster', tag); each(Node.wipe, out); assert r.start(live, secs=90); time.sleep(4); assert r.settle()
        rest(r); d.stop(); text = brief(r); log(text)
        bad = op != 'away' and d.check(15)
        for _ in range(4):
            if not bad or not all(k.startswith('not by') for k in bad): break
            s = r.status(r.live()[0]); log(s['removed'], s['problems'], [(k, r.live()[0]('Ops.homes', k)) for k, _ in bad.get('not byAllHomes Ops.add', [])]); bad = d.check(15)
        if bad or 'MAY BE LOST' in text: warnings(r); return True
    warnings(r); return d.unheard(15)
def unsure_after_return(r, control):
    """Of six nodes, n4 is removed for its silence and returns. Once `status` exits with 0, two disks are replaced. The control waits 20 s before it replaces them."""
    r.env = {'TROUPE_NODE_SHARDS': '32', 'TROUPE_NODE_REPAIR_AFTER_S': '10'}; ns = r.found(6); assert r.well(); d = Data(r, keys=40, kinds=['Ops.add']); d.fill()
    x, two = ns[3], [ns[0], ns[4]]; x.term() if E('TERM_IT') else x.kill(); removed(r, 5); rest(r); time.sleep(float(E('AWAY', 0))); d.load(3); assert r.start([x]); fine(r); log(homes(r)); time.sleep(20 if control else 0)
    each(Node.kill, two); each(Node.wipe, two); assert r.start(two); rest(r); d.stop()
    for _ in range(3):
        if not (bad := d.check(15)): return False
    code, text = r.troupe('status', at=ns[1]); log('status', code, text); log([(m['name'], m['vitals']['diskInDoubt'], m['vitals']['handingOver']) for m in r.status(ns[1])['members']]); r.admin('down', '--yes', *r.status(ns[1])['removed']); time.sleep(5); d.check(15); return code == 0
def cut_after_down(r, control):
    """D1053. One of five is given up. All four are killed as soon as the view has dropped it and no seat is merging, and two are emptied."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; ns = r.found(5); assert r.well(); d = Data(r, keys=16, kinds=['Dur.post', 'Dur.save', 'Dur.book']); d.fill(times=4); d.load(3)
    ns[4].kill(); time.sleep(5); t = threading.Thread(target=r.admin, args=('down', '--yes', 'n5')); t.start(); seen = None
    while True:
        s = r.status(ns[0]); ms = s.get('members', []); now = s.get('view'), [(m['homes'], m['vitals'] and m['vitals']['savedMerging']) for m in ms]
        if now != seen: log(*now); seen = now
        if len(ms) == 4 and (E('EARLY') or all(m['vitals'] and not m['vitals']['savedMerging'] for m in ms)): break
    for x in ns[:4]: x.p.kill()
    each(Node.kill, ns[:4]); t.join(); d.stop(); rest_ = sorted(ns[:4], key=lambda x: next(m['voter'] for m in ms if m['name'] == x.name)); each(Node.wipe, rest_[:2])
    if not r.start(ns[:4], secs=25):
        log(brief(r, rest_[3])); log(r.troupe('confirm', '--yes', *[x.name for x in rest_[:2]], at=rest_[3])); each(lambda x: x.ready(25), ns[:4])
    time.sleep(8); text = r.troupe('status', at=rest_[3])[1]; log(text); bad = d.check(15); warnings(r); return bool(bad) or 'MAY BE LOST' in text
