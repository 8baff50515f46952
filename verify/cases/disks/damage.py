import glob
from rig.data import *
from rig.operations import *
E = os.environ.get
def warnings(r, n=14):
    c = collections.Counter(re.sub(r'\d+', 'N', re.sub(r'#\w+', '', l))[:230].strip() for x in r.nodes if os.path.exists(f'{r.dir}/{x.name}.log') for l in open(f'{r.dir}/{x.name}.log', errors='replace') if re.search('ERROR|Exception', l))
    for l, k in c.most_common(n): log('  LOG', k, l)
class Mounted(Node):
    """Its folder is a small file system of its own."""
    megabytes = 900
    def start(s, checkout=None):
        if not os.path.ismount(s.folder):
            os.rename(s.folder, s.folder + '~'); os.mkdir(s.folder); sp.run(['mount', '-t', 'tmpfs', '-o', f'size={s.megabytes}m', 'disk', s.folder], check=True)
            shutil.copytree(s.folder + '~', s.folder, dirs_exist_ok=True); shutil.rmtree(s.folder + '~')
        return super().start(checkout)
    def fill(s):
        """Another program takes all room, and whatever becomes free."""
        s.full = True
        def take():
            with open(s.folder + '/filler', 'ab', 0) as f:
                while s.full:
                    try: f.write(bytes(1 << 20))
                    except OSError: time.sleep(.02)
            os.remove(s.folder + '/filler')
        s.filler = threading.Thread(target=take, daemon=True); s.filler.start()
        while shutil.disk_usage(s.folder).free: time.sleep(.1)
    def free(s): s.full = False; s.filler.join()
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
def disks(r, control):
    """Faults of disks and overlapping procedures in a random order, under load. SEED, N, SECS, ONLY and PLAN come from the environment."""
    R = random.Random(int(E('SEED', 1))); r.env = {'TROUPE_NODE_SHARDS': '32', 'TROUPE_NODE_REPAIR_AFTER_S': E('REPAIR', '30')}; r.options = ['-Dnoise=' + E('PAD', '6000')]; r.kind = Mounted
    N = int(E('N', 5)); r.found(N); d = Data(r, keys=8); d.delay = (2, 15); assert r.well(); d.fill('idle', 6); out = []; guards = {}; stop = time.time() + int(E('SECS', 400)); failed = False
    def up(xs):
        for x in xs: x.start()
        each(lambda x: x.ready(70), xs)
        dead = [x for x in xs if not x.up and (time.sleep(1) or x.p.poll() is not None)]
        for x in dead: log('EXITED', x.name, [l for l in open(f'{r.dir}/{x.name}.log') if not l.startswith('\t')][-1][:400]); x.wipe(); x.start()
        each(lambda x: x.up or x.ready(70 if dead else 1), xs)
        if not all(x.up for x in xs): log(r.troupe('status', at=xs[0])[1]); raise Exception('NOT BACK')
    def toggle():
        def one(g):
            want = not guards.get(g); guards[g] = want if random.choice(r.live())('Dur.begin' if want else 'Dur.end', g).startswith('ok') else None
        each(one, [f'g{i}' for i in random.sample(range(60), 15)])
    def drain(n, at=None):
        if r.admin('drain', n.name, at=at or n)[0] == 0: n.up = False; n.p.wait(100); out.append(n)
    def beside(f, *a): t = threading.Thread(target=f, args=a); t.start(); return t
    for step in itertools.count():
        if time.time() > stop or E('PLAN') and step >= len(E('PLAN').split()): break
        live = r.live(); x, y, z = R.sample(live, 3); two = [x, y] if len(live) > 4 else [x]
        op = E('PLAN').split()[step] if E('PLAN') else 'add' if len(live) < N else R.choice(E('ONLY', 'damage damageall rot full fullrestart fullall fullcrash lose losecrash').split())
        log('=====', op, x.name, y.name, z.name, [n.name for n in live]); toggle(); d.load(4, f's{step % 2}-'); time.sleep(2)
        if op == 'damage':
            for n in two: R.choice([n.kill, n.term])(); damage(n, R); damage(n, R)
            up(two)
        if op == 'damageall':
            each(R.choice([Node.kill, Node.term]), live)
            for n in two: damage(n, R, 'logs/*.log logs/journal-* logs/*.sst logs/volume-* logs/MANIFEST*'); damage(n, R, 'state/*.log state/*.sst state/MANIFEST*')
            up(live)
        if op == 'rot':
            for n in two:
                for _ in range(3): damage(n, R, 'logs/*.sst logs/volume-* state/*.sst', 'flip cut zero')
            z.term(); up([z]); d.check(); r.well(); each(Node.kill, two); each(Node.wipe, two); up(two)
        if op in ('full', 'fullrestart', 'fullall', 'fullcrash', 'fullallcrash'):
            xs = live if 'all' in op else two; each(Mounted.fill, xs); time.sleep(8); toggle()
            if op != 'full' and op != 'fullall':
                ys = live if 'crash' in op else xs; each(R.choice([Node.kill, Node.term]), ys); r.start(ys, secs=20); time.sleep(4)
            log('while full', r.troupe('status', at=z)[1][-900:])
            if r.live(): toggle()
            each(Mounted.free, xs); up([n for n in live if n.p.poll() is not None]); each(lambda n: n.ready(60), live)
        if op in ('lose', 'losecrash'):
            xs = live if op == 'losecrash' else two; each(Node.kill, xs); each(Node.wipe, two); up(xs)
        if op == 'loselive':
            for n in two: shutil.rmtree(n.data + R.choice(['', '/logs', '/state']), ignore_errors=True)
            time.sleep(6); log(r.status(z).get('problems')); each(Node.term, two); up(two)
        if op == 'add': up([out.pop(0) if out and R.random() < .6 else r.add()])
        if op == 'drainadd': n = r.add(); t = beside(up, [n]); time.sleep(R.uniform(0, 6)); drain(x); t.join()
        if op == 'drain2': each(drain, [x, y])
        if op == 'drain3': each(drain, [x, y, z])
        if op == 'drainlose': t = beside(drain, x); time.sleep(R.uniform(1, 4)); y.kill(); y.wipe(); up([y]); t.join()
        if op in ('drainterm', 'drainkill', 'draindown'):
            t = beside(r.admin, 'drain', x.name); time.sleep(R.uniform(1, 4)); x.term() if op == 'drainterm' else x.kill()
            if op == 'draindown': time.sleep(2); r.admin('down', '--yes', x.name); x.wipe()
            up([x]); t.join()
        if op == 'addlose': n = r.add(); up([n]); each(Node.kill, two); time.sleep(2); r.admin('down', '--yes', x.name); each(Node.wipe, two); out.append(x); up(two[1:])
        if op == 'draincrash': t = beside(r.admin, 'drain', x.name); time.sleep(R.uniform(1.5, 4)); each(Node.kill, live); y.wipe(); up(live); t.join()
        if op in ('losecrash', 'draincrash', 'damageall') and not r.well(25): # S414
            ids = re.findall(r'n\d+#\w+', ' '.join(r.status(r.live()[0])['problems']))
            if ids: r.admin('down', '--yes', *set(ids)); time.sleep(3); r.admin('accept-loss')
        if not r.well(90): warnings(r); raise Exception('NOT WELL')
        d.stop(); failed |= bool(d.unheard(20)) | bool(d.check(15))
        seeds = ', '.join(re.search(r'(?m)^address = (.*)', open(n.file).read())[1] for n in r.live())
        for f in [n.file for n in r.nodes] + [r.dir + '/c/cluster.properties']: r.setting(f, 'seeds', seeds)
        for _ in range(25):
            run = [g for n in r.live() for g in n('Dur.running').split(',') if g]; wrong = {g: (w, run.count(g)) for g, w in guards.items() if w is not None and run.count(g) != w}
            if not wrong: break
            time.sleep(1)
        else: log('ENTITIES WRONG', wrong); failed = True
        if failed: break
    warnings(r); return failed
