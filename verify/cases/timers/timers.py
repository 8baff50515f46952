"""Each case returns true if its bug shows."""
import collections as co, glob, os, random, re, shutil, struct, subprocess as sp, time
from rig import APPS, beside, chaos, library
from timers import judge
from rig.chaos import cut, say
FINDS = ['where-after-a-move', 'every-after-a-step', 'late-after-a-step', 'callback-is-overtaken', 'stops-in-a-fault']
def env(k, d): return type(d)(os.environ.get(k, d))
class Rig(library.Rig):
    sources = beside(__file__, '*.java')
    def load(s, loads, n, *flags): s.app, s.flags = 'Mix', ['-Dloads=' + loads, f'-Dboot={round((time.time() - time.monotonic()) * 1000)}', *flags, *env('FLAGS', '').split()]; return s.up(n)
    def faulty_clocks(s):
        """Each node gets a clock of its own, which `step` sets."""
        sp.run(['gcc', '-O1', '-shared', '-fPIC', '-o', s.dir + '/clock.so', APPS + '/clock.c', '-ldl'], check=True); start = library.Node.start
        for i in range(1, 10): open(f'{s.dir}/clock{i}', 'wb').write(bytes(8))
        def with_clock(x): s.env.update(LD_PRELOAD=s.dir + '/clock.so', CLOCK_FILE=f'{s.dir}/clock{x.i}'); return start(x)
        library.Node.start = with_clock
    def step(s, nodes, seconds):
        for x in nodes: open(f'{s.dir}/clock{x.i}', 'r+b', 0).write(struct.pack('l', seconds))

def fault(r, kind, R):
    some = R.sample(r.nodes, R.randint(1, 2))
    if kind == 'clock': by = R.choice([-3600, -90, 0, 90, 3600]); some = R.choice([some, r.nodes]); say(kind, by, [x.name for x in some]); r.step(some, by)
    elif kind in ('deaf', 'lossy', 'links'):
        pairs = [(a, b) for a in r.nodes for b in r.nodes if a is not b and (R.random() < .25 if kind == 'links' else b in some)]; say(kind, [(a.i, b.i) for a, b in pairs])
        chaos.nft('table inet t { chain c { type filter hook input priority 0;\n' + ''.join(f'ip saddr 127.0.0.{a.i} ip daddr 127.0.0.{b.i} {"numgen random mod 100 < 25" * (kind == "lossy")} drop\n' for a, b in pairs) + '}\n}\n')
        time.sleep(R.choice([3, 7, 14])); chaos.nft('delete table inet t\n')
    else: chaos.fault(r, kind, R)

def faults(r, control):
    """Random programs under random faults."""
    loads, kinds, R = env('LOADS', 'Deeds,Sums,News,Roll'), env('FAULTS', 'kill,term,all,pause,cut,wipe,old').split(','), random.Random(env('SEED', 1))
    gentle = set(kinds) <= {'none', 'reset', 'stall', 'nap', 'join', 'leave'} | ({'term'} if env('NODES', 5) < 5 and 'join' not in kinds else set()); r.env['TROUPE_NODE_REPAIR_AFTER_S'] = env('REPAIR', '60')
    if 'disk' in kinds: r.faulty_disks()
    if 'clock' in kinds: r.faulty_clocks()
    r.load(loads, env('NODES', 5), f'-Dgentle={gentle}', f'-Dwhole={not set(kinds) & {"cut", "pause", "deaf", "lossy", "links", "wild", "all"}}', f'-Dsteps={"clock" in kinds}'); end = time.time() + env('SECS', 120)
    while time.time() < end: time.sleep(R.choice([1, 3, 6])); fault(r, R.choice(kinds), R)
    say(r.all('Flow.cases')[0])
    if 'clock' in kinds: r.step(r.nodes, 3700); [x.kill() for x in r.nodes]; r.start_all(); r.all('Flow.cases')
    say('well', r.well()); time.sleep(25); quiet = time.time() * 1000
    for load, last in ('Deeds', 'owed'), ('News', 'heads'):
        if load in loads: say(r.nodes[0](f'{load}.{last}'))
    return judge.check(r, gentle, quiet)

def each(x, kind, n, what, arg=0, width=100): v = x('Probe.each', kind, n, what, arg, width, t=200); assert v[:2] == 'ok', v; return v.split()[1:]
def record(r, kind): return [(int(w[1]), *w[4:]) for w in map(str.split, r.seen('W ')) if w[3] == kind]
def ms(): return int(time.time() * 1000)

def lost_disks(r, control):
    """All disks are lost in turn, as many at once as is allowed, while reminders wait and tokens are drawn."""
    N = r.load('Probe', env('NODES', 5)); n, kinds, due = 200, ('idle', 'notes', 'both'), ms() + env('SECS', 100) * 1000; k = (len(N) - 1) // 2; wrong = 0
    for kind in kinds: assert set(each(N[0], kind, n, 'at', due)) == {'0'}
    tokens = each(N[0], 'bare', n, 'token')
    for i in range(0, len(N), k):
        assert r.well(60); time.sleep(8); lost = (N + N)[i:i + k]; down = N if i + k >= len(N) else lost
        for x in down: x.kill()
        for x in lost: shutil.rmtree(x.data)
        for x in down: x.start()
        say('lost', [x.name for x in lost], r.all('App.ready')); later = each(N[0], 'bare', n, 'token')
        pairs = [(int(a), int(b)) for a, b in zip(tokens, later) if a.isdigit() and b.isdigit()]; wrong += sum(b < a or b == a and down is N for a, b in pairs); tokens = later; say(len(pairs), 'tokens,', wrong, 'wrong')
    say('due in', due - ms()); time.sleep(max(0, due - ms()) / 1000 + 15); rang = record(r, 'RANG')
    say(len(rang), 'of', 3 * n, 'rang; late by', sorted(int(e[3]) for e in rang)[::len(rang) // 5 - 1]); return wrong or len({e[1] for e in rang}) != 3 * n or any(e[2] != '1' or int(e[3]) < 0 for e in rang)

def stops_in_a_fault(r, control):
    """Entities stop themselves from 2 s before a fault to 6 s after its start. Then all nodes restart."""
    N = r.load('Probe', env('NODES', 6), '-Dspread=8000'); n = 1600; how = env('FAULT', 'cut'); some = N[:env('SOME', 3)]; assert r.well()
    assert set(each(N[0], 'bare', n, 'start')) == {'0'}; groups = each(N[0], 'bare', n, 'group'); at = ms() + 5000; each(N[0], 'bare', n, 'quit', at - 2000); time.sleep((at - ms()) / 1000)
    if control: time.sleep(10)
    elif how == 'cut': heal = cut(r, [(a, b) for a in some for b in N if b not in some]); at = ms(); time.sleep(12); heal()
    elif how == 'pause': [x.pause() for x in some]; time.sleep(12); [x.resume() for x in some]
    else: [x.kill() for x in some]; time.sleep(12); [x.start() for x in some]
    def again():
        ended = {e[1]: e for e in record(r, 'ENDED') if e[2] == 'NORMAL'}; names = {x.name for x in some}
        back = [ended[e[1]] for e in record(r, 'START') if e[1] in ended and e[0] > ended[e[1]][0]]
        say(len(ended), 'ended;', len(set(back)), 'ran again. (tenths of a second from the fault, on a faulty node, seats on its side):', sorted(co.Counter(((e[0] - at) // 500 * 5, e[3] in names, sum((s in names) == (e[3] in names) for s in groups[int(e[1][5:])].split(','))) for e in set(back)).items())); return back
    time.sleep(20); again(); r.well()
    for x in N: x.kill()
    r.start_all(); time.sleep(20); return again()

def large_saves(r, control):
    """Entities save nearly 1 MiB each, all at once, and all nodes restart."""
    N = r.load('Probe', env('NODES', 5), '-Xmx1g', '-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:TieredStopAtLevel=4'); n = env('COUNT', 300); low = [0] * n; kind = env('KIND', 'doc'); each(N[0], kind, n, 'read')
    for _ in range(env('ROUNDS', 4)):
        v = each(N[0], kind, n, 'save', 1040000, 4 if control else n); say(co.Counter(v), [x.alive() for x in N])
        if any(a.isdigit() and int(a) <= b for a, b in zip(v, low)) or not all(x.alive() for x in N): return True
        low = [int(a) if a.isdigit() else b for a, b in zip(v, low)]
    for x in N: x.kill()
    shutil.rmtree(N[1].data); r.start_all()
    for _ in range(4):
        v = each(N[0], kind, n, 'read', 0, n); say(co.Counter(v), [x.alive() for x in N])
        if all(map(str.isdigit, v)): return any(int(a) < b for a, b in zip(v, low))
    return True

def both_sides(r, control):
    """Both sides of a cut write against each other, while every node subscribes."""
    N = r.load('Probe', 6); n = 30; a, b = N[0], N[5]; say(a('Probe.limits')); r.all('Probe.watch', n); r.all('Probe.write', 'track', n); wrong = []
    def write(*asks): return [f.result(30).split()[1:] for f in [x.ask('Probe.write', w, n, v) for x, w, v in asks]]
    def told(t): return {e[1:3]: e[3] for e in record(r, 'IS') if e[0] <= t}
    for turn in range(2):
        write((b, 'reset', 0)); write((a, 'add', 0), (a, 'count', 100), (a, 'enable', 0), (a, 'set', 'o')); time.sleep(9)
        heal = cut(r, [(x, y) for x in N[:3] for y in N[3:]]); time.sleep(5); is_ = told(ms())
        wrong += [(k, v) for k, v in is_.items() if k[1][:4] == 'here' and v != ('=n1n2n3' if k[0] < 'n4' else '=n4n5n6')]
        wrong += [('topic', i) for i in range(n) if 'Suspended' not in (is_['n1', f'topic{i}'], is_['n6', f'topic{i}'])]
        v = write((a, 'add', 0), (a, 'count', 1), (a, 'enable', 0), (a, 'set', 'a'), (b, 'set', 'b'), (b, 'remove', 0), (b, 'disable', 0), (b, 'reset', 0)); v += write((b, 'count', 10)); say([dict(co.Counter(x)) for x in v])
        time.sleep(4); heal(); time.sleep(3); is_ = told(ms())
        wrong += [(x.name, k, i, is_[x.name, f'{k}{i}'], want) for x in N for i in range(n) for k, want in dict(set='true', flag='true', reg='=ab', here='=n1n2n3n4n5n6', topic='Live', sum='11' if v[7][i] == 'A' else '111').items() if is_[x.name, f'{k}{i}'] != want]
        say(len(wrong), wrong[:12])
    return wrong

def every_after_a_step(r, control):
    """remindEvery(1 s) is set under right clocks, which then go back by ten minutes. Control: they stay."""
    r.faulty_clocks(); N = r.load('Probe', 3); x = N[0]
    each(x, 'doc', 20, 'every', 3000); each(x, 'idle', 10, 'every', 3000); each(x, 'doc', 20, 'move', 'n1'); time.sleep(6.3); each(x, 'doc', 10, 'move', 'n2'); time.sleep(.5)
    if not control: r.step(N, -600)
    time.sleep(4); r.events.clear(); time.sleep(20); ticks = co.Counter(e[1] for e in record(r, 'RANG'))
    rows = {label: [ticks[f'{kind}/{i}'] for i in ids] for label, kind, ids in (('stayed', 'doc', range(10, 20)), ('moved', 'doc', range(10)), ('passivated', 'idle', range(10)))}
    say('ticks in 20 s:', rows); return any(0 in v for v in rows.values())

def late_after_a_step(r, control):
    """Entities with a reminder move to a node whose clock is ten minutes slow, and is put right long before they are due. Control: before the move."""
    r.faulty_clocks(); N = r.load('Probe', 3); x = N[0]; due = ms() + 12000
    each(x, 'doc', 20, 'at', due); each(x, 'doc', 20, 'move', 'n1'); r.step(N[1:2], -600); time.sleep(1)
    if control: r.step(N, 0)
    each(x, 'doc', 20, 'move', 'n2'); each(x, 'doc', 20, 'read'); r.step(N, 0); say('all clocks are right', due - ms(), 'ms before the time'); assert due > ms()
    time.sleep((due - ms()) / 1000 + 15); say(len(record(r, 'RANG')), 'of 20 have rung 15 s after it'); return len(record(r, 'RANG')) < 20

def callback_is_overtaken(r, control):
    """One callback of a save replies, and another calls `become`. Control: the handler calls it."""
    x = r.load('Probe', 3)[0]; v = co.Counter(x('Probe.gate', i, int(not control)).split()[-1] for i in range(20)); say(v); return v['answered'] < 20

def restart_with_large_values(r, control):
    """300 entities have saved 1 MB each. All five nodes crash, and one has lost its disk. Control: 1 KB each."""
    N = r.load('Probe', 5, '-Xmx1g', '-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:TieredStopAtLevel=4'); n = env('COUNT', 300)
    say(co.Counter(each(N[0], 'doc', n, 'save', 1000 if control else env('SIZE', 1040000), 8))); assert r.well()
    for x in N: x.kill()
    if env('WIPE', 1): shutil.rmtree(N[1].data)
    r.events.clear(); ready = [x.start().ask('App.ready') for x in N]; t = time.time()
    while time.time() < t + env('SECS', 85):
        time.sleep(10); up = len({e[1] for e in record(r, 'START')})
        say('ready:', [f.done() and f.result()[:5] for f in ready], up, 'run; CPU seconds', [sum(map(int, open(f'/proc/{x.p.pid}/stat').read().split()[13:15])) // 100 for x in N], 'MB sent', int(next(l for l in open('/proc/net/dev') if 'lo:' in l).split()[1]) >> 20)
        if up == n and all(f.done() for f in ready): return False
    print(r.status().stdout); return True

def where_after_a_move(r, control):
    """`whereIs` must name a pid that `reach` has given, and that still answers afterwards. Control: it has answered before, too."""
    N = r.load('Probe', env('NODES', 4)); v = [f.result(99) for f in [x.ask('Probe.where', 20, pause, control) for x in N for pause in (1, 1, 30, 300)]]; say(v); return any('NoSuch' in s for s in v)

def stop_after_a_move(r, control):
    """A stop that follows a move comes after its caller's message, finds the entity running, and lasts."""
    N = r.load('Probe', env('NODES', 4)); v = [f.result(99) for f in [x.ask('Probe.moveAndStop', 20) for x in N * 3]]; say(*v); time.sleep(10)
    stopped = {e[1]: e[0] for e in record(r, 'STOPPED')}; again = [e for e in record(r, 'START') if e[0] > stopped.get(e[1], 1e18)]; say(len(stopped), 'stopped; ran again:', again[:9])
    return again or any('LOST' in s or 'stop:false' in s for s in v)

def call_after_register(r, control):
    """A call by a name that is held must not fail because of another thread's earlier send. Control: there is no such thread."""
    N = r.load('Roll', env('NODES', 3)); v = r.all('Roll.greet', 15, not control); say(v); return any('THOUGH_HELD' in s for s in v)

def refusals(r, control):
    """A value over the limit changes nothing, and an entity that was given up rests and then starts."""
    x = r.load('Probe', 3)[0]; saves = [each(x, 'doc', 1, what, size)[0] for what, size in (('save', 9), ('save', 1 << 20), ('read', 0))]
    for _ in range(4): each(x, 'bare', 1, 'save'); time.sleep(.3)
    resting = each(x, 'bare', 2, 'token'); time.sleep(7); later = each(x, 'bare', 1, 'token'); say(saves, resting, later)
    return not (saves[::2] == ['1', '1'] and 'SavedStateException' in saves[1] and [v.isdigit() for v in resting + later] == [False, True, True])
