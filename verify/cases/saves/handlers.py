"""Each case returns true if its bug shows."""
import collections as co, os, shutil, time
from rig import chaos
from rig.chaos import cut, say
from rig import beside, library
FINDS = ['joined-all-of-hangs', 'save-burst-never-ends', 'agreed-counter', 'receive-commits-save', 'postponed-before-callback']
class Rig(library.SettledRig):
    sources = beside(__file__, 'Plain.java')
def many(futures, t=120): return [f.result(t) for f in futures]
def env(k, d): return type(d)(os.environ.get(k, d))

def agreed_counter(r, control):
    """Each side of a cut of three and three adds 1 to each of 8,000 counters. Control: one side adds 1, the other 2."""
    r.app = 'Plain'; N = r.up(6); assert r.well(); n, other = 200, 2 if control else 1
    for p in 'abc':
        heal = cut(r, [(a, b) for a in N[:3] for b in N[3:]]); time.sleep(5)
        for i in reversed(range(40)): left, right = [set(v.split()[1:]) for v in many([N[0].ask('add', f'{p}{i}/', n, 1), N[3].ask('add', f'{p}{i}/', n, other)])]
        both = [int(i) for i in left & right]; assert both
        reads = [x.ask('agreed', f'{p}0/', n) for x in (N[0], N[4])]; time.sleep(1); heal(); reads = many(reads)
        seen = co.Counter(v.split()[1 + i] for v in reads for i in both); assert set(seen) != {'?'}
        say(f'{len(both)} counters had two acknowledged increments, of {1 + other} in all. Later reads with byAllHomes gave', dict(seen))
        if set(seen) - {'?', str(1 + other)}: return True
        time.sleep(3)

def receive_commits_save(r, control):
    """A handler saves, waits in receive() for an approval, and throws as none comes. Control: it waits in call()."""
    r.app = 'Plain'; a = r.up(3)[0]; wrong = 0
    for i in range(5):
        a.ok('account', i, 'read'); v = a('account', i, 'pay-call' if control else 'pay-receive'); assert v.startswith('ERROR'), v
        balance, bookings = a.ok('account', i, 'read').split()[1], a.ok('bookings', i).split()[1]
        print(f'the handler threw; the balance of 100 is now {balance}, with {bookings} bookings'); wrong += balance != '100'
    return wrong

def postponed_before_callback(r, control):
    """A handler saves and calls become(), while a message is postponed. Control: that message waits in the mailbox."""
    r.app = 'Plain'; a = r.up(3)[0]; a.ok('account', 0, 'read')
    got = many([a.ask('door', f'{w}{i}', *(['open', w] if control else [w, 'open'])) for w in ('visit', 'last') for i in range(5)])
    print(dict(co.Counter(got))); assert all(v.startswith('ok ') and v[3:] for v in got)
    return any(not v.startswith('ok callback,') for v in got)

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

def joined_all_of_hangs(r, control):
    """A handler joins allOf(save, a write of shared state). Control: it joins the two in turn."""
    r.app = 'Plain'; a = r.up(3)[0]; a.ok('account', 0, 'read')
    print('the request:', a('account', 0, 'in-turn' if control else 'all-of'))
    for _ in range(4):
        print('a read:', v := a('account', 0, 'read'))
        if v.startswith('ok'): return False
    return True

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
