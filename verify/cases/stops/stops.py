"""Each case returns true if its bug shows."""
import glob, os, random, subprocess as sp, threading, time
from rig import beside, library
FINDS = ['slow-restart', 'lost-on-stop', 'agreed-never', 'bare-collection', 'closing-retires', 'added-collection']
class Rig(library.SettledRig):
    sources = beside(__file__, 'Ends.java', 'New.java', 'Old.java', 'Values.java')
    main = 'Ends'
def say(*a): print(time.strftime('%T'), *a)
def nft(t): sp.run(['nft', '-f', '-'], input=t, text=True, check=True)
def cut(pairs):
    nft('table inet t { chain c { type filter hook input priority 0;\n' + ''.join(f'ip saddr 127.0.0.{x.i} ip daddr 127.0.0.{y.i} drop\n' for a, b in pairs for x, y in ((a, b), (b, a))) + '}\n}\n')
    return lambda: nft('delete table inet t\n')
def running(N): return [i for x in N if x.alive() for i in x.ok('ids').split()[1:]]
def team(r, n, control):
    N = r.up(3); a = N[0]; a.ok('op', 'on', 'pstats', 'n2'); a.ok('team', n, 'pstats'); time.sleep(2)
    if not control: cut([(a, b) for b in N[1:]])
    time.sleep(7); return a
def slow_restart(r, control):
    """A local crash under ONE_FOR_ALL, with 10 siblings that report to an entity beyond a cut. Control: no cut."""
    t = float(team(r, 10, control).ok('crash').split()[1]); say('restarted after', t, 's'); return t > 10
def lost_on_stop(r, control):
    """SIGTERM instead of the crash."""
    a = team(r, int(os.environ.get('WORKERS', 12)), control); t = time.time(); a.term(); time.sleep(.5)
    say('exit', a.p.returncode, 'after', time.time() - t, r.seen('store')); return not r.seen('store stopped')
def agreed_never(r, control):
    """Members of a set of 10,000 are added again, about 700 a second. Its value never changes. Control: no adds."""
    N = r.up(3); bad = False
    for size, gap in eval(os.environ.get('SHAPES', '[(10000, 1)]')):
        k = f'k{size}-{gap}'; N[0].ok('fill', k, size); time.sleep(1); w = N[0].ask('readd', k, 0 if control else 10, gap, size)
        v = N[1].ok('agreed', k, 8); say(size, gap, 'sure, unsure, failed:', v, 'adds', w.result()); bad |= v.split()[3] != '0'
    return bad
def values(r, control):
    r.app = 'Values'; a = r.up(3)[0]; say(a('probe')); print('\n'.join(r.seen(''))); say(a('slices'))
def bare_collection(r, control):
    """A Java program with kotlin-stdlib on its class path. Control: without that jar."""
    if not control: r.lib += ':' + sorted(glob.glob(os.path.expanduser('~/.m2/repository/org/jetbrains/kotlin/kotlin-stdlib/*/*[0-9].jar')))[-1]
    r.app = 'Values'; v = r.up(3)[0]('bare'); say(v[:700]); assert not v.startswith('ERROR'); return 'SENT' in v
def closing_retires(r, control):
    """200 entities, each linked to another on its node, which closes. Control: they do not trap exits."""
    N = r.up(5); k = 'u' if control else 't'
    for p in 'p', k: assert {f.result() for f in [N[1].ask('op', 'on', f'{p}{i}', 'n1') for i in range(200)]} == {'ok'}
    time.sleep(2); assert len(running(N)) == 400
    assert {f.result() for f in [N[1].ask('op', 'use', f'{k}{i}') for i in range(200)]} == {'ok'} # Each now awaits a callback.
    N[0]('close'); time.sleep(20)
    n = sum(i[0] == k for i in running(N)); say(n, 'of 200 run again'); return n < 200
def model(r, control):
    """Starts, ends and stops beside faults. What runs at the end must be what was last confirmed."""
    N = r.up(5); R = random.Random(int(os.environ.get('SEED', 1))); state = {}; go = True; log = {}
    def client(c):
        n = 0
        while go:
            n += 1; id = f'{R.choice("ps")}{c}-{n}'; state[id] = None
            for _ in range(R.randint(1, 5)):
                x = R.choice([x for x in N if x.alive()]); op = R.choice(['start', 'start', 'end', 'end', 'stop', 'use']); v = x('op', op, id)
                log.setdefault(id, []).append((time.strftime('%T'), x.name, op, v[:40]))
                if v != 'ok': state[id] = None; break
                state[id] = op if op != 'use' else 'start' if state[id] == 'start' else None
            time.sleep(.1)
    T = [threading.Thread(target=client, args=(c,)) for c in range(60)]; [t.start() for t in T]
    for f in os.environ.get('FAULTS', 'close,cut,term,pause,close,cut,close').split(','):
        time.sleep(4); x, y = R.sample(N, 2); say(f, x.name)
        if f == 'cut': heal = cut([(a, b) for a in (x, y) for b in N if b not in (x, y)]); time.sleep(7); heal()
        elif f == 'pause': x.pause(); time.sleep(5); x.resume()
        else: x('close') if f == 'close' else x.term() if f == 'term' else x.kill(); x.p.wait(); say('ended'); x.start()('App.ready')
    go = False; [t.join() for t in T]; bad = False
    for round in 'after the faults', 'after a restart of all':
        time.sleep(25); run = set(running(N))
        lost = [i for i, s in state.items() if s == 'start' and i not in run]; back = [i for i, s in state.items() if s in ('end', 'stop') and i in run]
        say(round, len(state), 'ids; lost', len(lost), 'revived', len(back)); bad |= bool(lost or back)
        for i in lost[:8] + back[:12]: print(i, log[i])
        if round == 'after the faults': [x.kill() for x in N]; r.start_all()
    return bad
def added_collection(r, control):
    """A set's element gains a Collection field. Control: a List field."""
    r.app = 'Old'; N = r.up(3); N[0].ok('write'); N[2].term(); N[2].start('New').ok('App.ready'); time.sleep(4)
    v = N[2].ok('guests' if control else 'members'); say(v); say('widened:', N[2]('ids')); return not v.endswith('[]')
