"""Each case returns true if its bug shows."""
import collections as co, os, shutil, time
from rig import chaos
from rig.chaos import cut, say
from rig import beside, library
FINDS = ['script-never-saves', 'move-loses-mail']
class Rig(library.Rig):
    sources = beside(__file__, 'Life.java', 'Stall.java')
def many(futures, t=120): return [f.result(t) for f in futures]
def env(k, d): return type(d)(os.environ.get(k, d))

def faults(r, control):
    return chaos.run(r, env('NODES', 7), env('SEED', 1), env('SECS', 120), env('FAULTS', 'kill,term,all,pause,cut,wipe,old'), env('REPAIR', 60))

G1 = ['-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:TieredStopAtLevel=4', '-XX:+ExitOnOutOfMemoryError']
def spread(N, n, kind, *w): return many([x.ask('each', kind, i * n // len(N), (i + 1) * n // len(N), *w) for i, x in enumerate(N)], 300)
def running(N, kind='doc'): return sum(int(v.split()[1]) for v in (x('counts', kind) for x in N) if v.startswith('ok'))
def documents(r, size):
    r.app, r.flags = 'Flood', G1 + ['-Xmx6g']; N = r.up(3); n = env('COUNT', 12000)
    say('saved', spread(N, n, 'doc', 'edit', size, 16, 20)); time.sleep(3); assert running(N) == n; return N, n
def stay_down(r, n):
    """With no load: true if, after 30 s or more, hardly any entity has come back in the last 30 s."""
    seen = []
    while len(seen) < 6 or seen[-1] - seen[-6] > n / 50:
        time.sleep(6); seen.append(running(r.nodes)); say(seen[-1], 'of', n, 'run'); assert all(x.alive() for x in r.nodes)
        if seen[-1] == n: return False
    say('20 new entities of another kind save 10 bytes:', r.nodes[0]('each', 'idle', 0, 20, 'edit', 10, 20, 12)); print(r.status().stdout); return True

def save_burst_never_ends(r, control):
    """12,000 entities of 100 KB each save once more, all at once. Control: 48 at a time."""
    size = env('SIZE', 100000); N, n = documents(r, size); say('saved again', spread(N, n, 'doc', 'edit', size, 16 if control else n, 20))
    down = stay_down(r, n)
    if env('THEN_RESTART', 0): say('down:', down); say('down after a restart:', restart_all(r, n))
    return down

def restart_all(r, n):
    for x in r.nodes: x.kill()
    for x in r.nodes: x.start()
    ready = [x.ask('App.ready') for x in r.nodes]; say('all nodes were restarted'); end = time.time() + 30
    while time.time() < end and not all(f.done() for f in ready): time.sleep(1)
    down = stay_down(r, n); say('ready:', [f.done() and f.result() for f in ready]); return down
def restart_stalls(r, control):
    """12,000 entities of 100 KB each, no load, and all three nodes are killed and started again. Control: 100 bytes each."""
    return restart_all(r, documents(r, 100 if control else env('SIZE', 100000))[1])

def reminder_crowd(r, control):
    r.app, r.flags = 'Flood', G1 + ['-Xmx2g']; N = r.up(env('NODES', 3)); n = env('COUNT', 20000); at = int(time.time() * 1000) + 40000
    for kind in 'idle', 'notes': say(spread(N, n, kind, 'remind', at, 500, 20))
    time.sleep(max(0, at / 1000 - time.time()) + 2); N[1].kill(); time.sleep(1); N[1].start()('App.ready')
    for _ in range(10): time.sleep(4); say(r.all('counts', 'idle'))
    say('seconds late, as saved', [spread(N, n, kind, 'read', 0, 500, 20) for kind in ('idle', 'notes')])
    v = [spread(N, n, kind, 'rang', 0, 500, 20) for kind in ('idle', 'notes')]; say(v)
    return any(not s.startswith('ok {1=') or ',' in s for w in v for s in w)

def slow_receivers(r, control):
    r.app, r.flags = 'Flood', G1 + ['-Xmx256m']; N = r.up(3)
    for receivers, shape in (1, 'small'), (300, 'small'), (50, 'large'), (50, 'lists'), (50, 'maps'):
        say(shape, r.all('flood', receivers, shape, 8), [x.p.poll() for x in N])
    return not all(x.alive() for x in N)

def long_cut(r, control):
    r.app, r.flags = 'Flood', ['-Xmx1g']; N = r.up(6); r.well(); n = 40000
    heal = cut(r, [(a, b) for a in N[:3] for b in N[3:]]); t = time.time()
    say(many([N[0].ask('register', 0, n), N[3].ask('register', 0, n), N[1].ask('churn', 25), N[4].ask('churn', 25)]))
    time.sleep(max(0, t + 30 - time.time())); heal(); bad = False
    for _ in range(3):
        time.sleep(3); v = many([N[1].ask('audit'), N[4].ask('audit')]); say(v); bad |= any('wrong=0' not in s for s in v)
    a, b = [set(x('held').split()[1:]) for x in (N[0], N[3])]; say('held', len(a), len(b), 'twice', len(a & b), r.well())
    return bad or a & b or not all(x.alive() for x in N)

def lost_disks_of_seven(r, control):
    """Two disks at a time are emptied or put back, once with a crash of all. Saves, reminders and tokens must hold."""
    r.app = 'Flood'; N = r.up(7); assert r.well(); n = 700; at = int(time.time() * 1000) + 70000; last = [0] * 30; bad = False
    for x in N[2:4]: x.pause(); shutil.copytree(x.data, x.data + '.old'); x.resume()
    for kind in 'idle', 'notes': assert set(v := spread(N, n, kind, 'remind', at, 20, 20)) == {'ok {1=100}'}, v
    for k, (lost, killed) in enumerate([(N[:2], N[:2]), (N[2:4], N), (N[4:6], N[4:6]), ([], [])]):
        tokens = [int(N[6].ok('token', i).split()[1]) for i in range(30)]; rose = all(a < b for a, b in zip(last, tokens)); last = tokens
        v = spread(N, n, 'doc', 'edit', 10, 20, 20); say('saves', set(v), 'tokens rose:', rose); bad |= not rose or set(v) != {f'ok {{{k + 1}=100}}'}
        for x in killed: x.kill()
        for x in lost:
            shutil.rmtree(x.data)
            if os.path.exists(x.data + '.old'): os.rename(x.data + '.old', x.data)
        for x in killed: x.start()
        say(set(r.all('App.ready')), r.well(12))
    time.sleep(max(0, at / 1000 - time.time()) + 10)
    say('rung unasked on the running nodes', r.all('counts', 'idle'))
    v = {s for kind in ('idle', 'notes') for s in spread(N, n, kind, 'rang', 0, 20, 20)}; say('reminders', v); return bad or v != {'ok {1=100}'}

def edges(r, control):
    """Prints what small programs get. It judges nothing."""
    r.app = 'Edge'; N = r.up(3); a = N[0]; a.ok('call', 'plain', 0, 'read')
    W = 'chain stagepub callbackpub stagepubstop stagedurable durablejoin combine durablestop stopreply failstop kill throw cbthrow remind:bad remind:stop:stop2 remind:bad1:good remind:bad1:bad2:bad3:bad4:good every:slow every:stop'.split()
    W = [(w, w) for w in W] + [('onstop' + w, w) for w in ('throw', 'remind:bad', 'stopreply')]
    got = many([a.ask('call', 'account', i, w) for i, w in W]); time.sleep(3)
    for (i, w), v in zip(W, got): print(i, '|', v[:150], '|', a('history', 'account', i), a('call', 'account', i, 'read')[:150], a('history', 'account', i), len(r.seen(f'DUE {i} ')))
    print('script', a('call', 'script', 1, 'add'), time.sleep(.5), a('history', 'script', 1)); say('move', [a('move', 'every:slow', n) for n in ('n1', 'n2')])
    for i in 'EMPTY LONG HUGE WIDE MID a? aHI1 aHI2 aNUL a a/b /a'.split():
        print(i, [v[:110] for v in many([x.ask('call', 'plain', i, 'add') for x in N[:2]] + [a.ask('post', i, 'p', 'k'), a.ask('post', 'keys', 'p', i), a.ask('set', i, i), a.ask('set', 'all', i)])])
    print(a('post', 'keys', 'ab', 'c'), a('post', 'keys', 'a', 'bc'), a('wrap'), a('mutable')); r.all('export'); time.sleep(6); print([e[:40] for e in r.seen('X')])
    a('root'); print('exit', a.p.wait(60))

def mass_death(r, control):
    r.app, r.flags = 'Edge', G1 + ['-Xmx2g']; N = r.up(3); n = 125000
    say(many([x.ask('crowd', 'n3', n) for x in N[:2]])); time.sleep(3); t = int(time.time() * 1000); N[2].kill(); time.sleep(20)
    say('downs, ms, restarts, ms:', v := [x('counts', t).split() for x in N[:2]])
    return any(w[0] != 'ok' or int(w[1]) != n or int(w[2]) > 5000 or int(w[3]) != n for w in v)

def damaged_files(r, control):
    """One node of three is killed, one kind of file is damaged in both of its stores, and it starts again. Saves need all three."""
    import glob, random
    r.app = 'Flood'; N = r.up(3); a, x = N[0], N[2]; wrong = []
    for kind, how in [c.split(':') for c in env('DAMAGE', 'volume-*:cut volume-*:zero volume-*:noise volume-*:empty *.sst:cut *.sst:end *.sst:noise MANIFEST*:cut MANIFEST*:zero MANIFEST*:empty *.log:zero *.log:cut OPTIONS*:zero IDENTITY:zero CURRENT:zero SYNCED:zero').split()]:
        a('each', 'doc', 0, 100, 'edit', 30000, 20, 8); [a.ok('each', 'small', 0, 1, 'edit', 10, 1, 8)]
        if not glob.glob(f'{x.data}/logs/{kind}'): x.kill(); x.start()('App.ready'); r.well()
        before = a('each', 'doc', 0, 100, 'read', 0, 100, 8); x.kill(); files = glob.glob(f'{x.data}/logs/{kind}') + glob.glob(f'{x.data}/state/{kind}')
        for p in files * (not control):
            n = os.path.getsize(p)
            with open(p, 'r+b') as o:
                if how in ('cut', 'empty'): o.truncate(n // 2 if how == 'cut' else 0)
                else: o.seek({'zero': 0, 'end': max(0, n - 4096), 'noise': n // 2}[how]); o.write(b'\x5a\xa5' if how == 'noise' else bytes(min(n, 4096)))
        ready = x.start()('App.ready', t=30); well = r.well(15); after = a('each', 'doc', 0, 100, 'read', 0, 100, 8); saves = a('each', 'doc', 0, 100, 'edit', 30000, 100, 8)
        say(kind, how, len(files), ready, well, before, after, saves, [os.path.basename(d)[:8] for d in glob.glob(x.data + '/*.damaged-*')]); [shutil.rmtree(d) for d in glob.glob(x.data + '/*.damaged-*')]
        if not well or before != after or '_' in saves: wrong.append((kind, how)); x.kill(); shutil.rmtree(x.data); x.start()('App.ready'); r.well()
    return wrong

def script_never_saves(r, control):
    """A saved entity runs a script, which saves and publishes between its receives. Control: the same steps as handlers."""
    r.app = 'Edge'; N = r.up(3); a = N[0]; i = 'handlers' if control else 'script'; a.ok('call', 'script', i, 'read')
    print('three saves, each answered in its callback:', [a('call', 'script', i, 'add')[-20:] for _ in range(3)])
    before = a.ok('call', 'script', i, 'read'); print('a later request reads', before, 'and the history is', a.ok('history', 'script', i))
    for x in N: x.kill()
    r.start_all(); after = a.ok('call', 'script', i, 'read'); print('after a restart it reads', after); assert before == 'ok 3'
    return after != before

def reminder_starves(r, control):
    """Four reminders of one entity throw, and a fifth would not. Control: three throw."""
    r.app = 'Edge'; a = r.up(3)[0]; a.ok('call', 'plain', 0, 'read'); a.ok('call', 'plain', 0, 'remind:bad1:bad2:bad3:' + ('' if control else 'bad4:') + 'good'); time.sleep(2); reads = co.Counter()
    for _ in range(60):
        if r.seen('DUE 0 good'): break
        reads[a('call', 'plain', 0, 'read')[:2]] += 1; time.sleep(1)
    print(dict(co.Counter(r.seen('DUE'))), 'reads:', dict(reads)); return not r.seen('DUE 0 good')

OPS = 'save note call start post history add remove read agreed'.split()
def failing(x, prefix, n=40): return {o: v[:230] for o, v in zip(OPS, many([x.ask('ops', o, prefix, n) for o in OPS])) if v != f'ok {{ok={n}}}'}
def sick_disk(r, control):
    """The leader's disk fails among five nodes. Then another node dies, and returns. Prints what fails meanwhile."""
    import re
    r.app = 'Flood'; r.faulty_disks(); N = r.up(5); r.well(); failing(N[0], 'warm')
    for mode in env('MODES', 'hsf'):
        x = r.named(re.search(r'leader (n\d)', r.status().stdout)[1]); a, b, *_ = [n for n in N if n is not x]; say(mode, x.name, 'before', failing(a, mode + 'old'))
        x.disk(mode + ' 100 ' + env('PART', '/data/'))
        for i in range(3): say('new', failing(a, f'{mode}a{i}-')); time.sleep(3)
        say('old', failing(a, mode + 'old'), 'from it', failing(x, mode + 'own')); b.kill(); time.sleep(5); say('beside a death', failing(a, mode + 'old'), failing(a, mode + 'b'))
        say('ready', b.start()('App.ready', t=30), failing(a, mode + 'old'), failing(a, mode + 'c')); print(*r.status(a).stdout.splitlines()[7:], sep='\n')
        x.disk(); say('mended', [n.p.poll() for n in N], r.well(40), failing(a, mode + 'old'))

def lives(r, control):
    """Random starts, stops and ends beside faults. What was last confirmed must hold, also after a restart of all."""
    import random, threading
    R = random.Random(env('SEED', 1)); r.app = 'Life'; N = r.up(env('NODES', 3)); r.well(); past = co.defaultdict(list); bad = False
    for p in range(env('ROUNDS', 6)):
        t = threading.Thread(target=chaos.fault, args=(r, R.choice(env('FAULTS', 'kill,term,cut,pause').split(',')), random.Random(R.random()))); t.start(); n = 0
        while (n := n + 1) < 4 or t.is_alive():
            plan = {f'{k}{i}': R.choice('start stop quit+start quit+start stop+start start+stop use+stop kill+stop kill+start start+kill start+n1 start+n2 n3+stop quit+stop quit'.split()) for k in 'kstd' for i in range(p * 40, p * 40 + 80) if R.random() < .4}
            x = R.choice([x for x in N if x.alive() and not x.paused] or N); began = time.time(); done = x('steps', *[f'{i}:{o}' for i, o in plan.items()]).split()
            for i, o in plan.items(): past[i].append((o, i in done, x.name, round(began % 1000, 1)))
            time.sleep(1.5)
    for label in 'at the end', 'after a restart of all':
        for _ in range(10):
            time.sleep(4); up = co.Counter(i for v in r.all('running') for i in v.split()[1:])
            wrong = [i for i, h in past.items() if up[i] > 1 or h[-1][1] and h[-1][0] != 'quit' and h[-1][0].endswith('stop') == bool(up[i])]
            if not wrong and _ > 1: break
        say(label, len(past), 'entities,', len(up), 'run,', len(wrong), 'wrong', co.Counter((i[0], past[i][-1][0]) for i in wrong)); bad |= bool(wrong)
        for i in wrong[:5]: print(' ', i, past[i][-3:], [(round(t % 1000, 2), n, e) for t, n, e in r.events if e.split()[1] == i][-5:])
        if label[1] == 't': [x.kill() for x in N]; r.start_all()
    return bad

def short_stall(r, control):
    """All packets to and from one node are dropped for under 1.5 s, which the kernel times. Control: for 0.3 s."""
    r.app, r.flags = 'Stall', G1 + ['-Dpad=' + env('PAD', '0')]; N = r.up(3); r.well(); assert set(r.all('begin', 'n1', 'n2', 'n3')) == {'ok'}; time.sleep(5); ms = 300 if control else env('MS', 1450)
    chaos.nft('table inet s { set s { type ipv4_addr; flags timeout; }\nchain c { type filter hook input priority 0; %s }\n}\n' % ''.join(f'ip {w} @s drop; ' for w in env('WAYS', 'saddr,daddr').split(',')))
    for i in range(env('STALLS', 8)):
        t = time.time(); chaos.nft(f'add element inet s s {{ 127.0.0.{1 + i % 3} timeout {ms}ms }}\n'); time.sleep(7.03)
        say(f'a stall of {ms} ms delayed a message by', max([int(e.split()[1]) for at, _, e in r.events if at > t and e[:4] == 'LATE'], default=0), 'ms')
    r.all('end'); time.sleep(5); lost = {e[5:] for e in r.seen('SENT')} - {e[4:] for e in r.seen('GOT')}
    print(len(lost), 'of', len(r.seen('SENT')), 'messages were lost; signals:', r.seen('DOWN')); return lost or r.seen('DOWN')

def move_loses_mail(r, control):
    """Entities are moved while each node sends to them by name, and nodes stall for 1.3 s in turn. Control: no moves."""
    r.app, r.flags = 'Stall', ['-Didle=' + env('IDLE', 'false')]; N = r.up(env('NODES', 3)); r.well(); assert set(r.all('move', len(N), not control)) == {'ok'}; time.sleep(env('CALM', 6)); calm = time.time()
    for i in range(env('STALLS', 12)): x = N[i % len(N)]; t = time.time(); x.pause(); time.sleep(env('MS', 1300) / 1000); x.resume(); assert time.time() - t < 1.5; time.sleep(2)
    r.all('end'); time.sleep(8); got = {e[4:] for e in r.seen('GOT')}; why = dict(e.split()[1:3] for e in r.seen('DOWN') if 'NO_PROCESS' not in e)
    lost = [(round(t - calm, 1), why.get(e.split()[2])) for t, _, e in r.events if e[:4] == 'SENT' and e.split()[1] not in got]
    print(len(lost), 'of', len(r.seen('SENT')), 'messages that had left were lost;', len(r.seen('BACK')), 'came back;', len(r.seen('MOVED true')), 'moves; ends:', dict(co.Counter(why.values())))
    print('seconds from the first stall, and the end of the receiver:', lost[:20]); return lost

def drain_loses_mail(r, control):
    """One node of three gets SIGTERM, and another pauses for 1.3 s. Entities take 0.2 s to stop. Control: the pause is 0.5 s."""
    r.app, r.flags = 'Stall', ['-Dstop=200']; N = r.up(3); r.well(); [x.ok('move', 3, False) for x in N[:2]]; time.sleep(5)
    t = time.time(); N[1].pause(); N[2].p.terminate(); time.sleep(.5 if control else 1.3); N[1].resume(); assert time.time() - t < 1.5
    N[2].p.wait(60); time.sleep(2); [x.ok('end') for x in N[:2]]; time.sleep(8)
    got = {e[4:] for e in r.seen('GOT')}; why = dict(e.split()[1:3] for e in r.seen('DOWN') if 'NO_PROCESS' not in e)
    lost = co.Counter(why.get(e.split()[2]) for e in r.seen('SENT') if e.split()[1] not in got)
    print(sum(lost.values()), 'of', len(r.seen('SENT')), 'messages that had left were lost; their receivers ended with', dict(lost), '; all ends:', dict(co.Counter(why.values()))); return lost
