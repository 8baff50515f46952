"""The operator's rig, with Store.java as the nodes' application and an address of its own for each node."""
import collections, glob, itertools, json, os, random, re, shutil, signal, subprocess as sp, threading, time
from rig import APPS, BIN
from rig import operations
from rig.operations import Node, each, lib, log
class Rig(operations.Rig):
    def __init__(s, checkout, dir):
        super().__init__(checkout, dir); s.env = {'TROUPE_NODE_SHARDS': '32'}; s.jvm = ['-XX:ActiveProcessorCount=2']; s.ids = itertools.count(1)
    def compiled(s, checkout):
        if checkout not in s.classes:
            sp.run([BIN + 'javac', '-J-XX:-UsePerfData', '-nowarn', '-proc:none', '-cp', lib(checkout), '-d', s.dir + '/classes', APPS + '/operations/Ops.java', APPS + '/store/Store.java'], check=True)
            s.classes[checkout] = s.dir + '/classes', ['Store']
        return s.classes[checkout]
    def plan(s, i): return f'n{i}=127.0.0.{i}:{7400 + i}/{"abc"[(i - 1) % 3]}'
    def up(s, n):
        ns = s.found(n); assert s.well(90); s.must('post', 'warm', 1); assert s.well(90); return ns
    def ask(s, what, topic, v=0, offset=0, size=20, keyed=False, at=None):
        return (at or random.choice(s.live()))('Store.ask', what, topic, v, offset, size, int(keyed), timeout=30)
    def must(s, what, topic, *a, secs=40, **k):
        """Asks until it is accepted, and gives the offset."""
        end = time.time() + secs
        while not (r := s.ask(what, topic, *a, **k)).startswith('ok'): assert time.time() < end, (what, topic, r); time.sleep(.2)
        return int(r.split()[1])
    def read(s, what, *a, secs=30, at=None):
        """None if it fails for so long."""
        end = time.time() + secs
        while (r := (at or random.choice(s.live()))('Store.' + what, *a, timeout=60)).startswith('ERROR'):
            if time.time() > end: s.last_error = r; return None
            time.sleep(.3)
        return json.loads(r)
    def cut(s, some):
        """Drops all packets between these nodes and the others, until the result is called."""
        pairs = [(a, b) for a in some for b in s.nodes if b not in some]
        sp.run(['nft', '-f', '-'], text=True, check=True, input='table inet t { chain c { type filter hook input priority 0;\n' + ''.join(f'ip saddr 127.0.0.{x.i} ip daddr 127.0.0.{y.i} drop\n' for a, b in pairs for x, y in ((a, b), (b, a))) + '}\n}\n')
        return lambda: sp.run(['nft', 'delete', 'table', 'inet', 't'], check=True)
    def slow_syncs(s, millis):
        """Each fsync takes so much longer. Call it first before any node starts."""
        if 'LD_PRELOAD' not in s.env:
            sp.run(['gcc', '-O1', '-shared', '-fPIC', '-o', s.dir + '/slow.so', APPS + '/../../passivation/slow.c', '-ldl'], check=True)
            s.env.update(LD_PRELOAD=s.dir + '/slow.so', DISK_FAULT=s.dir + '/slow')
        open(s.dir + '/slow', 'w').write(str(millis))
    def said(s, at=None):
        code, text = s.troupe('status', at=at or s.live()[0])
        return f'status exits with {code}: ' + ' | '.join(l[:330] for l in text.splitlines() if l and not re.match(r'NODE|n\d+ +up ', l))[:900]
    def errors(s, n=8):
        c = collections.Counter(re.sub(r'\d+', 'N', re.sub(r'#\w+', '', l))[:220].strip() for f in glob.glob(s.dir + '/n*.log') for l in open(f, errors='replace') if re.search('ERROR|Exception|Error', l))
        for l, k in c.most_common(n): log('  logged', k, 'times:', l)
class Small(Node):
    """Its folder is a small file system of its own."""
    megabytes = 300
    def start(s, checkout=None):
        if not os.path.ismount(s.folder):
            os.rename(s.folder, s.folder + '~'); os.mkdir(s.folder); sp.run(['mount', '-t', 'tmpfs', '-o', f'size={s.megabytes}m', 'disk', s.folder], check=True)
            shutil.copytree(s.folder + '~', s.folder, dirs_exist_ok=True); shutil.rmtree(s.folder + '~')
        return super().start(checkout)
    def fill(s, leaving=60 << 20):
        """Another program takes the room. A node keeps a quarter of so small a disk in reserve, so no write fails yet."""
        with open(s.folder + '/filler', 'wb') as f: os.posix_fallocate(f.fileno(), 0, shutil.disk_usage(s.folder).free - leaving)
    def free(s): os.remove(s.folder + '/filler')
def posts(page): return [m[1] for m in page['all'] if m[3] in ('Post', 'Replaced')]
def recover(r, at, others):
    """Does what `status` asks for."""
    for _ in range(6):
        code, said = r.troupe('status', at=at)
        if code == 0 and 'troupe recover' not in said: return
        log(r.said(at)); log('recover exits with', r.troupe('recover', '--yes', at=at)[0]); each(lambda x: x.ready(15), others); time.sleep(3)
    raise RuntimeError(said)
def in_volumes(x, v): return sp.run(f'grep -qF TEXT{v}END {x.data}/logs/volume-*', shell=True, stderr=sp.DEVNULL).returncode == 0
def sealed_history(r, topics, each_has, size):
    """Posts, and waits until the first of each topic is in three volumes."""
    sent = {t: [next(r.ids) for _ in range(each_has)] for t in topics}; each(lambda t: [r.must('post', t, v, size=size) for v in sent[t]], topics); end = time.time() + 120
    while not all(sum(in_volumes(x, sent[t][0]) for x in r.nodes) >= 3 for t in topics): assert time.time() < end; time.sleep(3)
    time.sleep(3); return sent
