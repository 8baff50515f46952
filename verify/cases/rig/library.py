"""Real nodes as separate JVMs. Each runs App.java, which takes commands on stdin."""
import concurrent.futures as cf, glob, itertools, os, shutil, signal, subprocess as sp, threading, time, queue
from rig import APPS, BIN
HERE = APPS + '/library'
class Node:
    def __init__(s, rig, i):
        s.rig, s.i, s.name, s.ids, s.p, s.paused = rig, i, f'n{i}', itertools.count(), None, False
        s.conf, s.data = f'{rig.dir}/c/n{i}/troupe.properties', f'{rig.dir}/c/n{i}/data'
    def start(s, app=None):
        r = s.rig; s.paused = False; s.wait = wait = {}; s.out = out = queue.SimpleQueue(); tmp = f'{r.dir}/tmp{s.i}'
        shutil.rmtree(tmp, ignore_errors=True); os.mkdir(tmp)
        s.p = p = sp.Popen([BIN + 'java', '-Xmx768m', '-XX:+UseSerialGC', '-XX:TieredStopAtLevel=1', '-XX:-UsePerfData', '-Dorg.slf4j.simpleLogger.showDateTime=true', '-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS', '--enable-native-access=ALL-UNNAMED', *r.flags,
            f'-Djava.io.tmpdir={tmp}', '-cp', f'{r.lib}:{r.dir}/classes', 'App', s.conf, app or r.app],
            stdin=sp.PIPE, stdout=sp.PIPE, stderr=open(f'{r.dir}/{s.name}.log', 'a'), text=True, start_new_session=True, env={**os.environ, **r.env, 'DISK_FAULT': f'{r.dir}/fault{s.i}'})
        def read():
            for line in p.stdout:
                if not line.endswith('\n'): break
                k, _, v = line[:-1].partition(' ')
                if k in wait: wait.pop(k).set_result(v)
                elif k == 'E': r.events.append((time.time(), s.name, v))
            p.wait(); r.died[p.pid] = time.time() * 1000; out.put(None)
            for k in list(wait): wait.pop(k).set_result('ERROR dead')
        def write():
            try:
                for line in iter(out.get, None): p.stdin.write(line); p.stdin.flush()
            except OSError: pass
        for f in read, write: threading.Thread(target=f, daemon=True).start()
        return s
    def alive(s): return s.p is not None and s.p.poll() is None
    def ask(s, *words):
        k = str(next(s.ids)); f = cf.Future()
        if not s.alive(): f.set_result('ERROR dead'); return f
        s.wait[k] = f; s.out.put(' '.join([k, *map(str, words)]) + '\n'); return f
    def __call__(s, *words, t=100):
        try: return s.ask(*words).result(t)
        except cf.TimeoutError: return 'ERROR no answer'
    def ok(s, *words, t=60):
        end = time.time() + t
        while not (v := s(*words)).startswith('ok'):
            assert time.time() < end, (words, v); time.sleep(.2)
        return v
    def kill(s): s.p.kill(); s.p.wait()
    def term(s): s.p.terminate(); s.p.wait()
    def pause(s): s.paused = time.time() * 1000; s.p.send_signal(signal.SIGSTOP)
    def resume(s): s.rig.pauses.append((s.p.pid, s.paused, time.time() * 1000)); s.paused = False; s.p.send_signal(signal.SIGCONT)
    def disk(s, fault=None):
        f = f'{s.rig.dir}/fault{s.i}'
        if fault: open(f, 'w').write(fault)
        else: os.remove(f)
class Rig:
    sources, main, judges_sends = [], 'Ledger', True
    def __init__(s, checkout, dir):
        s.lib = ':'.join([f'{checkout}/node/target/lib/*', f'{checkout}/node/target/classes'] + os.environ.get('EXTRA_JARS', '').split())
        s.dir, s.nodes, s.events, s.env, s.flags, s.app = dir, [], [], {}, [], s.main
        s.checkout, s.died, s.pauses = checkout, {}, []
    def faulty_disks(s): sp.run(['gcc', '-O1', '-shared', '-fPIC', '-o', s.dir + '/disk.so', HERE + '/disk.c', '-ldl'], check=True); s.env['LD_PRELOAD'] = s.dir + '/disk.so'
    def troupe(s, *args): return sp.run([BIN + 'java', '-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', '-cp', s.lib, 'dev.troupe.node.command.Troupe', *args], capture_output=True, text=True)
    def plan(s, i): return f'n{i}=127.0.0.{i}:{7400+i}/{"abc"[i % 3]}'
    def init(s, n):
        sp.run([BIN + 'javac', '-proc:none', '-nowarn', '-cp', s.lib, '-d', s.dir + '/classes'] + glob.glob(HERE + '/*.java') + s.sources, check=True)
        s.troupe('init', s.dir + '/c', *map(s.plan, range(1, n + 1))).check_returncode()
        s.nodes = [Node(s, i) for i in range(1, n + 1)]
    def up(s, n):
        if not s.nodes: s.init(n)
        s.start_all(); time.sleep(3); return s.nodes
    def start_all(s):
        for x in s.nodes: x.start()
        v = s.all('App.ready'); assert set(v) == {'ok'}, v
    def add(s):
        x = Node(s, max(int(d.rsplit('/n', 1)[1]) for d in glob.glob(s.dir + '/c/n[0-9]*')) + 1)
        s.troupe('add', s.dir + '/c', s.plan(x.i)).check_returncode(); s.nodes.append(x.start()); return x
    def status(s, x=None): return s.troupe('status', '-c', (x or next(x for x in s.nodes if x.alive())).conf)
    def well(s, t=25):
        end = time.time() + t
        while time.time() < end:
            v = s.status()
            if v.returncode == 0: return True
            time.sleep(1)
        print(v.stdout, v.stderr); return False
    def all(s, *words): return [f.result(150) for f in [x.ask(*words) for x in s.nodes]]
    def named(s, name): return next(x for x in s.nodes if x.name == name)
    def seen(s, prefix): return [e for _, _, e in s.events if e.startswith(prefix)]
    def close(s):
        for x in s.nodes:
            if x.p: x.kill()
class SettledRig(Rig):
    """It is well only once every write is at home. Its fault runs judge saves, and no sends."""
    judges_sends = False
    def well(s, t=90):
        end = time.time() + t
        while time.time() < end:
            v = s.status()
            if v.returncode == 0 and 'on its way' not in v.stdout: return True
            time.sleep(1)
        print(v.stdout, v.stderr); return False
