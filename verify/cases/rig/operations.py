"""Real nodes as separate JVMs, and the operator's commands."""
import concurrent.futures as cf, itertools, json, os, re, shutil, signal, subprocess as sp, threading, time, urllib.request
from rig import APPS, BIN
HERE = APPS + '/operations'
JVM = [BIN + 'java', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-XX:-UsePerfData', '--enable-native-access=ALL-UNNAMED']
T0 = time.time()
def log(*a): print(f'{time.time() - T0:6.1f}', *a, flush=True)
def lib(checkout): return f'{checkout}/tidewire/target/lib/*:{checkout}/tidewire/target/classes'
class Node:
    def __init__(s, rig, i): s.rig, s.i, s.name, s.ids, s.p, s.up, s.lock = rig, i, f'n{i}', itertools.count(), None, False, threading.Lock()
    folder = property(lambda s: f'{s.rig.dir}/c/{s.name}')
    data = property(lambda s: s.folder + '/data')
    file = property(lambda s: s.folder + '/troupe.properties')
    def start(s, checkout=None):
        r = s.rig; checkout = checkout or r.checkout; classes, app = r.compiled(checkout); s.wait = wait = {}
        s.p = p = sp.Popen(JVM + ['-Xmx400m', '-Xms400m', *r.jvm, f'-Djava.io.tmpdir={r.dir}', f'-Dlogback.configurationFile={r.dir}/logback.xml', *r.options, '-cp', f'{lib(checkout)}:{classes}', 'Ops', s.file, *app],
            stdin=sp.PIPE, stdout=sp.PIPE, stderr=open(f'{r.dir}/{s.name}.log', 'a'), text=True, env={**os.environ, **r.env})
        def read():
            for line in p.stdout:
                k, _, v = line.rstrip('\n').partition(' ')
                if k in wait: wait.pop(k).set_result(v)
                elif k == 'E': r.events.append(v)
            if s.p is p: s.up = False
            for k in list(wait): wait.pop(k).set_result('ERROR exited')
        threading.Thread(target=read, daemon=True).start(); return s
    def __call__(s, *words, timeout=100):
        k = str(next(s.ids)); f = s.wait[k] = cf.Future()
        try:
            with s.lock: s.p.stdin.write(' '.join([k, *map(str, words)]) + '\n'); s.p.stdin.flush()
            return f.result(timeout)
        except Exception as e: return f'ERROR {e!r}'
    def ready(s, secs=60):
        s.up = s('Ops.ready', secs) == 'ok'
        if not s.up: log(s.name, 'IS NOT READY')
        return s.up
    def kill(s): s.up = False; s.p.kill(); s.p.wait()
    def term(s): s.up = False; s.p.terminate(); return s.p.wait(130)
    def setting(s, key, value): s.rig.setting(s.file, key, value)
    def backup(s, tag='b'): shutil.copytree(s.data, f'{s.rig.dir}/{tag}/{s.name}')
    def snapshot(s, tag='b'):
        """A copy of one instant, as a file system's snapshot is: the node is frozen for the few milliseconds that it takes."""
        os.makedirs(f'{s.rig.dir}/{tag}', exist_ok=True); s.p.send_signal(signal.SIGSTOP)
        try: time.sleep(.05); sp.run(['cp', '-a', s.data, f'{s.rig.dir}/{tag}/{s.name}'], check=True)
        finally: s.p.send_signal(signal.SIGCONT)
    def put_back(s, tag='b'): s.wipe(); shutil.copytree(f'{s.rig.dir}/{tag}/{s.name}', s.data)
    def wipe(s): shutil.rmtree(s.data, ignore_errors=True)
def each(f, xs, n=16):
    with cf.ThreadPoolExecutor(n) as pool: return list(pool.map(f, xs))
class Rig:
    kind = Node; jvm = os.environ.get('NODE_OPTS', '').split()
    def __init__(s, checkout, dir):
        s.checkout, s.dir, s.nodes, s.events, s.env, s.options, s.classes, s.app = checkout, dir, [], [], {}, [], {}, 'Dur'
        open(dir + '/logback.xml', 'w').write('<configuration><appender name="E" class="ch.qos.logback.core.ConsoleAppender"><target>System.err</target><encoder><pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n</pattern></encoder></appender><logger name="io.microraft" level="WARN"/><logger name="io.netty" level="ERROR"/><root level="INFO"><appender-ref ref="E"/></root></configuration>')
    def compiled(s, checkout):
        if checkout not in s.classes:
            out, app = f'{s.dir}/classes{len(s.classes)}', [s.app] if os.path.isdir(checkout + '/log/target') else []
            sp.run([BIN + 'javac', '-J-XX:-UsePerfData', '-proc:none', '-cp', lib(checkout), '-d', out] + [f'{HERE}/{f}.java' for f in ['Ops'] + app], check=True)
            s.classes[checkout] = out, app
        return s.classes[checkout]
    def setting(s, file, key, value):
        text = re.sub(rf'(?m)^{key} *=.*\n', '', open(file).read()); open(file, 'w').write(f'{text}{key} = {value}\n')
    def troupe(s, *a, at=None, checkout=None, timeout=200):
        p = sp.run(JVM + ['-Dslf4j.internal.verbosity=ERROR', '-cp', lib(checkout or s.checkout), 'dev.troupe.node.command.Troupe', *a] + (['-c', at.file] if at else []), capture_output=True, text=True, stdin=sp.DEVNULL, timeout=timeout)
        return p.returncode, (p.stdout + p.stderr).strip()
    def get(s, x, path):
        data = os.path.join(x.folder, re.search(r'(?m)^data = (.*)', open(x.file).read())[1]); url = open(data + '/admin-url').read().strip().rstrip('/')
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(url + path, headers={'Authorization': 'Bearer ' + open(x.folder + '/admin.token').read().strip()}), timeout=20).read().decode()
    def status(s, x):
        try: return json.loads(s.get(x, '/api/status'))
        except OSError as e: return {'problems': [repr(e)]}
    def live(s): return [x for x in s.nodes if x.up]
    def admin(s, *a, at=None):
        r = s.troupe(*a, at=at or s.live()[0]); log('troupe', *a, '->', *r); return r
    def plan(s, i): return f'n{i}=127.0.0.1:{7400 + i}/{"abc"[(i - 1) % 3]}'
    def found(s, n, checkout=None):
        assert s.troupe('init', s.dir + '/c', *map(s.plan, range(1, n + 1)), checkout=checkout)[0] == 0
        s.nodes = [s.kind(s, i) for i in range(1, n + 1)]; assert s.start(s.nodes, checkout); return list(s.nodes)
    def add(s):
        x = s.kind(s, len(s.nodes) + 1); s.nodes.append(x); assert s.troupe('add', s.dir + '/c', s.plan(x.i))[0] == 0; return x
    def start(s, xs, checkout=None, secs=60):
        for x in xs: x.start(checkout)
        return all(each(lambda x: x.ready(secs), xs))
    def well(s, secs=60, quiet=False, at=None, checkout=None):
        """Waits until `status` exits with 0. With `quiet`, until it is as it must be for a backup."""
        end = time.time() + secs
        while True:
            while time.time() < end and s.status(at or s.live()[0]).get('problems'): time.sleep(.5)
            code, text = s.troupe('status', at=at or s.live()[0], checkout=checkout)
            if code == 0 and (not quiet or 'All is well' in text and 'on its way home' not in text): log('status 0:', ' | '.join(l[:150] for l in text.splitlines() if not re.match(r'NODE|n\d+ +up ', l))[:900]); return True
            if time.time() > end: log('STATUS IS NOT WELL', code, text); return False
            time.sleep(.3)
    def restore(s, xs, name, tag='b'):
        for x in s.nodes: x.setting('cluster', name)
        for x in xs: x.put_back(tag)
        for r in each(lambda x: s.troupe('restore', at=x), xs): assert r[0] == 0, r
    def settle(s):
        """Step 4 of a restore: runs `down` and `accept-loss` if `status` asks for them."""
        s.well(); listed = json.loads(s.troupe('status', '--json', at=s.live()[0])[1])
        ids = re.findall(r'n\d+#\w+', ' '.join(w for w in listed['warnings'] if 'not handed over' in w))
        if ids: log('down', s.troupe('down', '--yes', *ids, at=s.live()[0])[0]); time.sleep(3)
        if 'accept-loss' in s.troupe('status', at=s.live()[0])[1]: log('accept-loss', s.troupe('accept-loss', at=s.live()[0])[0]); time.sleep(3)
        return s.well()
    def close(s):
        for x in s.nodes:
            if x.p: x.kill()
