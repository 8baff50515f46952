import glob
from rig.data import *
from rig.operations import *
from disks.damage import E, Mounted, damage, warnings
FINDS = ['three-bad-bits', 'full-start']
def brief(r, x=None): return ' | '.join(l[:170] for l in r.troupe('status', at=x or r.live()[0])[1].splitlines() if not re.match(r'NODE|n\d+ +up ', l))[:900]
def repair_fills_disks(r, control):
    """A zone is away for a while, and the others' disks are 70% full. The control's disks are twice as large."""
    age = int(E('AGE', 270)); r.env = {'TROUPE_NODE_SHARDS': '32', 'TROUPE_NODE_REPAIR_AFTER_S': '10'}; r.options = ['-Dnoise=200000', f'-Dage={age}', '-Dunexported=true']
    class Sized(Mounted): megabytes = 3000
    r.kind = Sized; r.jvm = ['-XX:TieredStopAtLevel=4']; ns = r.found(5); assert r.well(); zone = [ns[0], ns[3]]; d = Data(r, keys=10, kinds=['Ops.add', 'Dur.save']); d.fill(); ids = itertools.count()
    def used(): return [round(100 * (u := shutil.disk_usage(x.folder)).used / u.total) for x in ns]
    def post(_):
        while (v := next(ids)) < 4600:
            random.choice(ns)('Dur.post', f't{v % 100}', v)
    each(post, range(6)); expired = time.time() + age; time.sleep(10)
    for x in ns: sp.run(['mount', '-o', f'remount,size={int(shutil.disk_usage(x.folder).used / (.35 if control else .72))}', x.folder], check=True)
    log('disks are used to', used()); time.sleep(3); assert r.well()
    def probe():
        live = r.live(); kinds = ['Ops.add', 'Ops.set', 'Dur.save', 'Dur.post']; out = each(lambda k: each(lambda i: live[i % len(live)](k, f'p{i}', next(ids)), range(12)), kinds)
        ok = {k: sum(not a.startswith('ERROR') for a in v) for k, v in zip(kinds, out)}; log('disks', used(), 'succeeded of 12:', ok, f'all posts expire in {expired - time.time():.0f} s'); return min(ok.values()) == 12
    each(Node.kill, zone); log('zone a is killed')
    for _ in range(3): time.sleep(15); probe()
    log(brief(r)); log('zone a is back:', r.start(zone))
    while time.time() < expired + 120:
        if probe() and not r.status(ns[2])['problems']: return bool(d.check())
        time.sleep(15)
    log(brief(r, ns[2])); warnings(r, 6); log('restart of the full nodes'); full = [ns[1], ns[4]]; each(Node.term, full); r.start(full, secs=20); time.sleep(10); probe(); log(brief(r, ns[2])); return True
def three_bad_bits(r, control):
    """Three nodes have one flipped bit in each volume, and history is read. In the control two have."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Dnoise=20000', '-Dunexported=true']; ns = r.found(int(E('N', 5))); assert r.well(); d = Data(r, keys=40, kinds=['Dur.post']); d.fill(times=60); time.sleep(10)
    each(Node.term, ns); assert r.start(ns) and r.well() and not d.check(); R = random.Random(int(E('SEED', 1)))
    for x in ns[:2 if control else 3]:
        for f in glob.glob(x.data + '/logs/volume-*'): damage(x, R, f[len(x.data) + 1:], 'flip')
    for _ in range(8):
        bad = d.check(); assert r.well(); log('set aside:', [f.split('/')[-3] for f in glob.glob(r.dir + '/c/*/data/*damaged*')])
        if bad: break
    time.sleep(10); bad = d.check(); said = brief(r); log(said)
    for key, lost in bad.get('LOST Dur.post', [])[:2]:
        ops = d.ops['Dur.post', key]; log(key, 'has lost', len(lost), 'of', len(ops), 'first', ops[min(ops)]['r'], 'next', ns[4]('Dur.post', key, 0), 'resume', ns[4]('Dur.resume', key, ops[min(ops)]['r'][3:]))
    log('lost', sum(len(l) for _, l in bad.get('LOST Dur.post', []))); warnings(r); return bool(bad) and 'MAY BE LOST' not in said
def full_start(r, control):
    """Something has filled one node's disk, and then all nodes are restarted. The control leaves 64 KiB."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; r.kind = Mounted; ns = r.found(3); assert r.well(); d = Data(r, keys=4); d.fill(); x = ns[0]; bad = False
    for stop in [x.kill, x.term, x.kill, x.term]:
        sp.run(f'cat /dev/zero >> {x.folder}/filler', shell=True, stderr=sp.DEVNULL); time.sleep(3); stop()
        sp.run(f'cat /dev/zero >> {x.folder}/filler', shell=True, stderr=sp.DEVNULL)
        if control: os.truncate(x.folder + '/filler', os.path.getsize(x.folder + '/filler') - 65536)
        r.start([x], secs=25); time.sleep(1); log(stop.__name__, 'ready', x.up, 'exit', x.p.poll(), brief(r, ns[1])); bad |= not x.up
    warnings(r); return bad
def each_file(r, control):
    """Every file of a folder in turn is damaged while its node is stopped."""
    r.env = {'TROUPE_NODE_SHARDS': '16'}; r.options = ['-Dnoise=3000']; r.kind = Mounted; ns = r.found(3); assert r.well(); d = Data(r, keys=3); d.fill(times=8); R = random.Random(1)
    for x in ns: x.term(); r.start([x]); r.well()
    log(sorted(f[len(x.data):] for f in glob.glob(x.data + '/**', recursive=True)))
    plan = [(f'{s}/{f}', h) for h in ['flip', 'empty', 'cut'] for s in ['logs', 'state'] for f in ['IDENTITY', 'MANIFEST*', '*.sst', '*.log']] + [(f, h) for h in ['flip', 'delete'] for f in ['membership/starts', 'membership/membership', 'membership/pulse', 'time', 'logs.identity', 'state.identity', 'format', 'owner']]
    for i, (f, how) in enumerate(plan):
        x = ns[i % 3]; d.fill(times=1); R.choice([x.kill, x.term])(); damage(x, R, f, how)
        if not (r.start([x], secs=30) and r.well(40, at=ns[(i + 1) % 3])): log('STUCK', open(f'{r.dir}/{x.name}.log').read()[-1500:]); x.kill(); x.wipe(); r.start([x]); r.well()
        if d.check(): return True
