from rig.data import *
from rig.operations import *
from rig.disks import Disked, sh
FINDS = ['down-hides-risk', 'volumes-move', 'drain-beside-a-death', 'five-to-three-beside-a-death', 'lower-age-on-one-node']
Data.pause = .04
def small(r): r.env = {'TROUPE_NODE_SHARDS': '32'}
def guards_run(r, n):
    for _ in range(30):
        run = [g for x in r.live() for g in x('Dur.running').split(',') if g]
        if len(run) == n: break
        time.sleep(1)
    log('entities', len(run), 'of', n); return len(run) == n
def disaster(r, control):
    small(r); ns = r.found(3); d = Data(r, keys=12); d.delay = (2, 20); assert r.well(); d.fill(); each(lambda i: ns[0]('Dur.begin', f'g{i}'), range(30)); time.sleep(3); bad = False
    def judge():
        r.settle(); d.fill(times=1); return bool(d.check()) | bool(d.unheard(10)) | (not guards_run(r, 30))
    log('== two die'); each(Node.kill, ns[1:]); time.sleep(5); r.admin('down', '--yes', 'n2', 'n3'); time.sleep(8); r.admin('status')
    for x in ns[1:]: x.wipe(); x.setting('machine', 'new' + x.name)
    assert r.start(ns[1:]); bad |= judge()
    log('== power cut, one returns'); time.sleep(2); each(Node.kill, ns); ns[1].start(); time.sleep(8); r.admin('down', '--yes', 'n1', 'n3', at=ns[1]); ns[1].ready(20); r.admin('status', at=ns[1])
    assert r.start([r.add(), r.add()]); bad |= judge()
    log('== power cut, two return'); ns = r.live(); each(Node.kill, ns); ns[0].start(); ns[1].start(); time.sleep(8); r.admin('down', '--yes', ns[2].name, at=ns[1]); each(Node.ready, ns[:2]); d.fill(times=1)
    assert r.start(ns[2:]); bad |= judge()
    return bad
def volumes_move(r, control):
    small(r); ns = r.found(3); d = Data(r, keys=10, kinds=['Dur.post']); assert r.well(); d.fill(times=5); time.sleep(2); before = json.loads(ns[0]('Dur.posts', 'k0'))[0]
    each(Node.kill, ns)
    if not control:
        for x in ns: x.setting('machine', 'new' + x.name)
    for x in ns: x.start()
    if not all(each(lambda x: x.ready(12), ns)): r.admin('confirm', '--yes', 'n1', 'n2', 'n3', at=ns[0]); assert all(each(Node.ready, ns))
    r.admin('status'); r.settle(); d.check(); log(before, ns[0]('Dur.posts', 'k0')); got = ns[0]('Dur.resume', 'k0', before[0][2]); log(got); return 'Gap' in got
def down_hides_risk(r, control):
    """n1 misses posts in a pause. Then n2 and n3 die, and `down` is asked what giving them up risks. The control has no pause."""
    ns = r.found(3); d = Data(r, keys=20, kinds=['Dur.post', 'Dur.note']); assert r.well(); d.fill()
    if not control: ns[0].up = False; ns[0].p.send_signal(signal.SIGSTOP); time.sleep(6)
    d.fill(); each(Node.kill, ns[1:]); ns[0].p.send_signal(signal.SIGCONT); ns[0].up = True; time.sleep(6)
    code, said = r.admin('down', '--yes', 'n2', 'n3'); assert code == 0
    assert r.start(ns[1:]) and r.settle()
    return any(k.startswith('LOST') for k in d.check()) and 'LOST' not in said.upper()
def fill_and_expire(r, control):
    small(r); r.options = ['-Dpad=200000', '-Dage=20', '-Dunexported=true']
    class Tmp(Node):
        def start(s, c=None):
            if not os.path.exists(v := f'{r.dir}/v{s.i}'): sh(f'mkdir {v}; mount -t tmpfs -o size=600m none {v}; mv {s.data} {v}/'); s.setting('data', v + '/data')
            return super().start(c)
    r.kind = Tmp; ns = r.found(3); assert r.well(); ids = itertools.count()
    for round in range(2):
        n = 0
        while (a := ns[0]('Dur.post', f'k{n % 20}', next(ids))).startswith('ok'):
            n += 1
            if n > 6000: break
        log(n, a, sh(f'df -m {r.dir}/v?')); t = time.time()
        while not (a := ns[0]('Dur.post', 'k1', next(ids))).startswith('ok') and time.time() - t < 120: time.sleep(2)
        log(a, sh(f'df -m {r.dir}/v?'))
def backup_gate(r, control):
    ns = r.found(5); assert r.well(quiet=True)
    for kinds in ['Ops.inc'], ['Ops.add'], ['Ops.put'], ['Dur.eset']:
        d = Data(r, keys=40, kinds=kinds); d.load(3); time.sleep(8); seen = []
        for _ in range(25): seen.append(sum(m['vitals']['handingOver'] for m in r.status(ns[0])['members'])); time.sleep(.6)
        d.stop(); log(kinds, seen); r.well(20, quiet=True)
def drain_beside_a_death(r, control):
    """n4 of four is being drained when n3 dies. Three sound nodes still run. The control has no drain."""
    r.env = {'TROUPE_NODE_REPAIR_AFTER_S': '10'}; ns = r.found(4); d = Data(r, keys=20, kinds=['Dur.save']); assert r.well(); d.fill(); out = []; end = time.time() + 20
    if not control:
        threading.Thread(target=lambda: out.append(r.troupe('drain', 'n4', at=ns[3])), daemon=True).start()
        while 'to leave the cluster' not in open(r.dir + '/n4.log').read(): assert time.time() < end; time.sleep(.01)
    ns[2].kill(); well = r.well(60); has_left = ns[3].p.poll() is not None
    failed = each(lambda i: d.write('Dur.save', f'k{i}', ns[0]), range(20), 20).count(False)
    log(f'drain has answered {out}; n4 has left: {has_left}; {failed} of 20 saves fail')
    assert not has_left, 'the drain was over before n3 died'
    return not well and failed > 0
def lower_age_on_one_node(r, control):
    """Three nodes keep messages for a day. A fourth is added with an age of 10 s, and history is read. In the control it has a day too."""
    r.env = {'TROUPE_NODE_RETENTION_S': '5'}; r.options = ['-Dunexported=true']; ns = r.found(3); d = Data(r, keys=20, kinds=['Dur.book']); assert r.well(); d.fill(times=5); time.sleep(12)
    if not control: r.options.append('-Dage=10')
    x = r.add(); assert r.start([x]) and r.well(); each(lambda i: x('Dur.bookings', f'k{i}'), range(20)); time.sleep(3)
    r.options = r.options[:1]; x.term(); assert r.start([x]) and r.well()
    return any(k.startswith('LOST') for k in d.check())
def freeze(r, control):
    r.kind = Disked; small(r); ns = r.found(4); d = Data(r, keys=12); d.delay = (2, 10); assert r.well(); d.load(6); time.sleep(4)
    def meters(x): return re.findall(r'(?m)^troupe_(?:disk_healthy|shards_short_of_copies|leader_known|ready|kept_given_up|resting) .*', r.get(x, '/metrics'))
    for xs, secs in (ns, 25), (ns[:1], 30):
        try:
            for x in xs: assert os.path.ismount(x.vol); sh(f'fsfreeze -f {x.vol}')
            time.sleep(secs); log(r.status(ns[1])['problems'], meters(ns[0]), meters(ns[1]))
        finally:
            for x in xs: sp.run(['fsfreeze', '-u', x.vol])
        r.well(); log(meters(ns[0]))
    ns[0].cut(); time.sleep(20); log(r.status(ns[1])['problems'], meters(ns[1])); log(ns[0].term()); ns[0].remount(); r.start(ns[:1]); r.well()
    d.stop(); d.unheard(); return bool(d.check())
def five_to_three_beside_a_death(r, control):
    """The chart's scale-down from five to three: n4 and n5 are being drained when n3 dies. The control drains only n5."""
    r.env = {'TROUPE_NODE_REPAIR_AFTER_S': '10', 'TROUPE_NODE_SHARDS': '64'}; ns = r.found(5); d = Data(r, keys=20, kinds=['Dur.save']); assert r.well(); d.fill(); end = time.time() + 20; going = ns[4:] if control else ns[3:]
    for x in going: threading.Thread(target=lambda x=x: r.admin('drain', x.name, at=x), daemon=True).start()
    while any('to leave the cluster' not in open(f'{r.dir}/{x.name}.log').read() for x in going): assert time.time() < end; time.sleep(.01)
    time.sleep(.5); ns[2].kill(); well = r.well(70); running = [x.name for x in ns if x.p.poll() is None]
    failed = each(lambda i: d.write('Dur.save', f'k{i}', ns[0]), range(20), 20).count(False); log(f'{running} run; {failed} of 20 saves fail'); assert len(running) >= 3
    return not well
def add_and_die(r, control):
    r.env = {'TROUPE_NODE_REPAIR_AFTER_S': '10', 'TROUPE_NODE_SHARDS': '32'}; ns = r.found(3); d = Data(r, keys=12); d.delay = (1, 5); assert r.well(); d.fill(); bad = False
    for wait in .3, 1.5, 3:
        new = [r.add(), r.add()]; assert r.start(new); time.sleep(wait); log(r.status(ns[0])['problems']); each(Node.kill, new)
        if not r.well(45): d.fill(times=1); return True
        d.fill(times=1); bad |= bool(d.check(10))
    return bad
