"""Each case returns true if its bug shows."""
import os, time
from rig import chaos
from rig.chaos import cut, say
from rig import beside, library
FINDS = ['close-retires-callers', 'one-death']
class Rig(library.SettledRig):
    sources = beside(__file__, 'Aged.java', 'Ends.java')
def many(futures, t=300): return [f.result(t) for f in futures]
def env(k, d): return type(d)(os.environ.get(k, d))
G1 = ['-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:TieredStopAtLevel=4', '-XX:+ExitOnOutOfMemoryError']
def spread(N, n, kind, *w): return many([x.ask('each', kind, i * n // len(N), (i + 1) * n // len(N), *w) for i, x in enumerate(N)])
def running(N, kind='doc'): return sum(int(v.split()[1]) for v in (x('counts', kind) for x in N) if v.startswith('ok'))
def faults(r, control):
    return chaos.run(r, env('NODES', 5), env('SEED', 1), env('SECS', 100), env('FAULTS', 'kill,term,all,pause,cut'), 60)
def documents(r, n, size):
    r.app, r.flags = 'Flood', G1 + ['-Xmx' + env('HEAP', '4g')]; N = r.up(env('NODES', 5))
    say('saved', spread(N, n, 'doc', 'edit', size, 4, 30)); time.sleep(3); assert running(N) == n; return N
def limit(N, mbit):
    """Each node can send so much, in the case's own network namespace."""
    import subprocess as sp
    sp.run('tc qdisc add dev lo root handle 1: htb', shell=True, check=True)
    for x in N: sp.run(f'tc class add dev lo parent 1: classid 1:{x.i} htb rate {mbit}mbit quantum 65536 && tc filter add dev lo parent 1: protocol ip u32 match ip src 127.0.0.{x.i} flowid 1:{x.i}', shell=True, check=True)
def sent(): return int(next(l for l in open('/proc/net/dev') if 'lo:' in l).split(':')[1].split()[0]) // 10**6
def one_death(r, control):
    """One node of five dies with idle large values. Small entities on the others save all along, and reminders fall due."""
    n = env('COUNT', 1500); N = documents(r, n, 100 if control else env('SIZE', 500000)); S = N[:-1]
    if env('MBIT', 100): limit(N, env('MBIT', 100))
    for x in S: x.ok('bystanders', 10, env('PAUSE', 50))
    at = int(time.time() * 1000) + 14000; say(spread(S, 40, 'idle', 'remind', at, 10, 20))
    time.sleep(max(0, at / 1000 - 5 - time.time())); say('before', [x('tally') for x in S]); N[-1].kill(); t = time.time(); k = 100; s0 = sent(); lost = False
    while time.time() < t + 120:
        b = time.time(); k += 8; v = S[0]('each', 'idle', k, k + 8, 'edit', 10, 8, 60); b = time.time() - b
        T = [x('tally') for x in S]; lost |= 'NAME_LOST' in str(T); up = running(S)
        say(f'{time.time() - t:.0f} s: {up} run; {sent() - s0} MB; 8 new small entities took {b:.1f} s {v};', T)
        if up == n and time.time() > t + 12: break
        time.sleep(1)
    time.sleep(3); v = [x('counts', 'idle').split() for x in S]; late = max(int(w[4]) for w in v); rung = sum(int(w[3]) for w in v)
    say(rung, 'of 40 reminders rang, the latest', late, 'ms late'); return lost or late > 10000 or rung < 40
def close_retires_callers(r, control):
    """Entities stop as a neighbour is shut down by their node's close. Control: the node is killed."""
    import collections as co
    r.app = 'Ends'; N = r.up(5)
    def count(X): return dict(co.Counter(w for x in X for w in x.ok('count').split()[1:]))
    assert set(many([N[1].ask('start', i) for i in range(20)])) == {'ok'}; time.sleep(1); say('on n1:', count(N[:1]))
    assert set(many([N[1].ask('use', i) for i in range(20)])) == {'ok'}
    N[0].kill() if control else N[0]('close'); time.sleep(15); say('15 s later:', c := count(N[1:])); return c.get('call-reason', 0) < 20
def absent_longer_age(r, control):
    """n1 asks for a day, the others for 5 s. n1 dies, and the others restart in turn. Control: n1 asks for 5 s too, so all must go."""
    r.app = 'Aged'; r.env['TROUPE_NODE_RETENTION_S'] = '5'; r.init(5); N = r.nodes
    def start(X):
        for x in X: r.flags = ['-Dage=' + ('86400' if x is N[0] and not control else '5')]; x.start()
    def kept(): return sum(int(N[1].ok('kept', i).split()[1]) for i in range(20))
    start(N); r.all('App.ready'); [N[1].ok('post', i, k) for i in range(20) for k in range(3)]; time.sleep(3)
    N[0].kill()
    for x in N[1:]: x.kill(); start([x]); assert x('App.ready') == 'ok'; time.sleep(5)
    say('kept', kept()); time.sleep(85); say('kept', kept()); start(N[:1]); r.all('App.ready'); time.sleep(5); say('kept', n := kept(), 'of 60'); return n < 60 and not control
def kotlin_reference(r, control):
    """Kotlin code answers with a list by `reply::send`. Control: by `{ reply.send(it) }`. The compiler comes from ~/.m2."""
    import glob, re, subprocess as sp, sys
    v = re.search(r'kotlin-(?:bom|stdlib)</artifactId>\s*<version>(\d[^<]+)', ''.join(open(f).read() for f in (r.checkout + '/pom.xml', r.checkout + '/kotlin/pom.xml')))[1]
    def jars(*ps): return ':'.join(j for p in ps for j in glob.glob(os.path.expanduser(f'~/.m2/repository/org/jetbrains/{p}/*.jar')))
    cp = r.lib + ':' + jars(f'kotlin/kotlin-stdlib/{v}')
    sp.run(['java', '-XX:TieredStopAtLevel=1', '-cp', jars(*[f'kotlin/kotlin-{n}/{v}' for n in ('compiler-embeddable', 'stdlib', 'script-runtime', 'daemon-embeddable', 'build-tools-api')], 'kotlin/kotlin-reflect/1.6.10', 'annotations/13.0', 'kotlinx/kotlinx-coroutines-core-jvm/1.8.0'),
        'org.jetbrains.kotlin.cli.jvm.K2JVMCompiler', '-no-stdlib', '-no-reflect', '-jvm-target', '21', '-cp', ':'.join(j for p in cp.split(':') for j in glob.glob(p)), '-d', r.dir, os.path.dirname(os.path.abspath(__file__)) + '/Replies.kt'], check=True)
    out = sp.run(['java', '-cp', cp + ':' + r.dir, 'RepliesKt'], capture_output=True, text=True, timeout=90); print(out.stdout); assert 'future 2' in out.stdout, out.stderr
    return ('lambda' if control else 'reference') + ' 2: Failure' in out.stdout
