"""Each case returns true if its bug shows. Most loads and faults are those of `timers`."""
import collections as co, glob, os, random, re, shutil, subprocess as sp, time, urllib.request
import rig
from rig import chaos
from timers import judge, timers
from timers.timers import env, ms, record
from rig.chaos import cut, nft, say
HERE = os.path.dirname(os.path.abspath(__file__))
FINDS = ['idle-stop-loses-mail', 'passivation-drops-a-callback', 'receive-lets-a-message-overtake', 'idle-stop-drops-postponed', 'idle-stop-spins', 'passivation-drops-a-moves-callback']
class Rig(timers.Rig):
    def init(s, n):
        super().init(n); own = [f for f in glob.glob(HERE + '/*.java') if os.path.basename(f)[:-5] in ' '.join(s.flags)]
        if own: sp.run([rig.BIN + 'javac', '-proc:none', '-nowarn', '-cp', f'{s.lib}:{s.dir}/classes', '-d', s.dir + '/classes'] + own, check=True)
    def slow_disks(s): sp.run(['gcc', '-O1', '-shared', '-fPIC', '-o', s.dir + '/slow.so', HERE + '/slow.c', '-ldl'], check=True); s.env['LD_PRELOAD'] = s.dir + '/slow.so'
def lossy(x, percent):
    nft('table inet t { chain c { type filter hook input priority 0;\n' + ''.join(f'ip {d} 127.0.0.{x.i} numgen random mod 100 < {percent} drop\n' for d in ('saddr', 'daddr')) + '}\n}\n'); return lambda: nft('delete table inet t\n')
older = chaos.fault
def fault(r, f, R):
    if f in ('links', 'deaf'): return timers.fault(r, f, R)
    N = r.nodes; a, b, c = R.sample(N, 3)
    if f in ('detour', 'slow', 'loss', 'exile', 'rolling'): say(f, a.name, b.name, c.name)
    if f == 'detour':
        heal = cut(r, [(a, b)] + [(a, c)] * R.randint(0, 1)); time.sleep(14); x = R.choice(N); g = R.choice(['none', 'kill', 'pause', 'term']); say(' ', g, x.name)
        if g == 'kill': x.kill(); x.start()
        if g == 'term': x.term(); x.start()
        if g == 'pause': x.pause(); time.sleep(4); x.resume()
        time.sleep(8); heal()
    elif f == 'slow': a.disk(str(R.choice([300, 700, 1500]))); time.sleep(22); a.disk()
    elif f == 'loss': heal = lossy(a, 6); time.sleep(22); heal()
    elif f == 'exile' and r.well(): out = [a, b][:R.randint(1, 2)]; heal = cut(r, [(x, y) for x in out for y in N if y not in out]); time.sleep(int(r.env['TROUPE_NODE_REPAIR_AFTER_S']) + 8); heal(); time.sleep(12)
    elif f == 'rolling':
        for x in a, b, c: r.well(); x.term(); x.start()('App.ready')
    older(r, f, R) if f not in ('detour', 'slow', 'loss', 'exile', 'rolling') else older(r, 'none', R)
chaos.fault = fault

def exported(r):
    """DUR-5 and DUR-7, from the record of Out.java. Nobody asks for a topic again, so the export must go on by itself."""
    posts = [e for e in record(r, 'POST') if e[4] != '-']; bad = co.defaultdict(list); at = co.Counter(); places = co.defaultdict(set)
    def out(): return record(r, 'OUT')
    for _ in range(60):
        got = {(e[1], e[3], e[4]) for e in out() if e[2] == 'P'}; missing = [e for e in posts if (e[1], e[4], e[2]) not in got]
        if not missing: break
        time.sleep(1)
    bad['DUR-7 never'] = missing
    for e in sorted(out(), key=lambda e: e[0]):
        n = int(e[3].split('-')[1])
        if e[2] != 'P' or n > at[e[1]] + 1: bad['DUR-7 order'].append(e)
        else: places[e[4]].add(e[3])
        at[e[1]] = max(at[e[1]], n)
    bad['DUR-5'] = [x for x in places.items() if len(x[1]) > 1]
    say(len(posts), 'accepted,', len(posts) - len({e[2] for e in posts}), 'of them again;', len(out()), 'exported; waited', _, {k: (len(v), v[:6]) for k, v in bad.items() if v}); return any(bad.values())
def faults(r, control):
    """The loads of `timers` and Out.java, also under sick machines, detours and removals."""
    if 'slow' in env('FAULTS', ''): r.slow_disks()
    return timers.faults(r, control) | exported(r)
def wire(r, control):
    """The same faults under the loads of rig.chaos."""
    r.slow_disks(); return chaos.run(r, env('NODES', 5), env('SEED', 1), env('SECS', 120), env('FAULTS', 'detour,slow,loss'), env('REPAIR', 60))

def idle_stop_loses_mail(r, control):
    """`onIdle` puts a callback that stops on `ended()`, and then closes the subscription. Control: it closes it first."""
    N = r.load('Late', 3); v = [f.result(60) for f in [x.ask('Late.pings', f"{'closed' if control else 'open'}{x.i}{i}", 15) for x in N for i in range(2)]]; say(*v); return any('LOST' in s for s in v)
def passivation_drops_a_callback(r, control):
    """A handler puts a callback on a stage of `ended()` that takes 0.6 s, and then closes the subscription. Control: it closes it first."""
    x = r.load('Late', 3)[0]; v = co.Counter(x('Late.leave', i, 'leave-closed' if control else 'leave') for i in range(10)); say(v); return v['left'] < 10
def callbacks(r, control):
    """Prints what chains of callbacks get, and what becomes of a process that fills the heap. It judges nothing."""
    N = r.load('Late', 3)
    for w in 'order deep joined stops inner-stops receives slow'.split(): say(w, [f.result(20) for f in [N[0].ask('Late.book', w + str(i), w) for i in range(4)]], N[0]('Late.book', w + '0', 'read'))
    for x, size in zip(N, (100000, 100)): say('fill', size, x('Late.fill', size), time.sleep(3), x.p.poll())

class Verdicts(list):
    def __call__(s, rule, holds, *what): say('held' if holds else 'WRONG', rule, *what); holds or s.append(rule)
def many(nodes, *words): return [f.result(120) for f in [x.ask(*words) for x in nodes]]
def each(x, what, a, b): return dict(co.Counter(x('Bounds.each', what, a, b).split()))
def processes(r, control):
    """Bounds of mailboxes, offers, moves, pids, supervisors, rests of entities and retention, on three nodes."""
    N = a, b, c = r.load('Bounds', 3); V = Verdicts(); first = a.ok('Bounds.post', 'news', 'old', 'm1', 0).split()[1]; t0 = time.time(); a('Bounds.post', 'news', 'old', 'm2', 0); epoch = first.split('-')[0]
    for at in epoch + '-99', epoch[:-1] + '01'[epoch[-1] == '0'] + '-1': V('TOP-5/8', (v := b('Bounds.replay', 'news', 'old', at, '-')).split() == ['Gap', 'm1', 'm2'], v)
    V('TOP-15 calm', a('Bounds.admits') == 'true')
    for to in 'n1', 'n2':
        for w in (0, 99990, 100010), (1 << 20, 120, 135): V('PRO-6', (v := a('Bounds.overflow', to, *w)) == 'true MAILBOX_OVERFLOW', to, w, v)
    V('PRO-12', (v := a('Bounds.idle')) == 'true 0 0', v)
    v = many(N * 2, 'Bounds.offers', 10); time.sleep(2); taken = co.defaultdict(list); [taken[e[1]].append(int(e[2])) for e in sorted(record(r, 'TAKEN'), key=lambda e: e[0])]
    V('PRO-7/NAM-10', all(taken[e[1]] == list(range(1, int(e[2]) + 1)) for e in record(r, 'OFFERED')) and 'ERROR' not in str(v), v)
    v = many(N, 'Bounds.moves', 10); V('NAM-14', all(int(s.split()[1]) < 1400 for s in v), v)
    time.sleep(max(0, t0 + 55 - time.time())); V('TOP-5 60 s', (v := b('Bounds.replay', 'news', 'old', epoch + '-0', '-')).split() == ['m1', 'm2'] or time.time() > t0 + 60, v, time.time() - t0)
    V('SVD-5 clear', (v := [a('Bounds.doc', 'doc', 'c', w) for w in ('save', 'clear', 'throw', 'read')])[::3] == ['1', '0'], v)
    for _ in range(4): [a('Bounds.doc', k, k, 'throw') for k in ('frail', 'phoenix')]; time.sleep(.3)
    t = ms(); resting = a('Bounds.doc', 'frail', 'frail', 'read'); v = r.troupe('revive', 'frail', '-c', a.conf); time.sleep(1); say(v.stdout, v.stderr[:300]); time.sleep(7); starts = {e[1]: e[0] - t for e in record(r, 'START') if e[0] > t}
    V('SUP-4/NAM-17', resting != '0' and len(record(r, 'GAVEUP')) == 2 and 'phoenix' in starts and 'frail' in starts, resting, starts)
    a('Bounds.keep', 'n3', 'old'); a.ok('Bounds.tree', 'n3'); c.kill(); t = ms(); time.sleep(4); again = record(r, 'AGAIN'); V('SUP-3', a.alive() and len({e[1] for e in again}) == len(again) == 200, len(again), max(e[0] for e in again) - t)
    for wipe in False, True:
        if wipe: a('Bounds.keep', 'n3', 'old'); r.well(); c.kill(); shutil.rmtree(c.data)
        c.start()('App.ready'); c('Bounds.crowd'); V('NET-3', (v := a('Bounds.ping', 'old'))[:3] == 'NO_', v)
    v = many(N, 'Bounds.storm', 10); V('TOP-15', all(x.alive() for x in N) and all(s[:4] == 'true' and 'WRONG' not in s for s in v), v); time.sleep(3); V('TOP-15 after', a('Bounds.post', 'news', 'storm', 'x', 0)[:2] == 'ok')
    V('NAM-17 hosted', (v := a('Bounds.retire', 'frail')) == 'NameUnavailableException', v); r.flags.append('-Dretired=true'); [x.kill() for x in N]; r.start_all(); time.sleep(5); v = a('Bounds.retire', 'frail')
    r.flags.pop(); [x.kill() for x in N]; r.events.clear(); r.start_all(); time.sleep(12); starts = {e[1] for e in record(r, 'START')}; V('NAM-17', v == 'null' and 'frail' not in starts and 'phoenix' in starts, v, starts)
    a('Bounds.root'); V('SUP-5', a.p.wait(60) == 70); return V

def machines(r, control):
    """A detour, two kinds of sick machine, and the disks that a write needs, on five nodes."""
    r.slow_disks(); r.flags = ['Bounds']; r.init(5); [print(f'\nadmin.address=127.0.0.{x.i}:7500', file=open(x.conf, 'a'), flush=True) for x in r.nodes]
    N = r.load('Bounds', 5); a, b = N[:2]; V = Verdicts(); n = 60; say(each(a, 'save', 0, n), each(a, 'post', 0, n), r.well())
    a('Bounds.keep', 'n2', 'p'); heal = cut(r, [(a, b)]); t = time.time()
    while a('Bounds.ping', 'p')[:2] != 'ok' and time.time() < t + 20: time.sleep(.1)
    V('NET-6', time.time() < t + 10, time.time() - t); heal(); time.sleep(3); saves = 1
    def ready(x):
        try: return str(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://127.0.0.{x.i}:7500/ready').status == 200).lower()
        except urllib.error.HTTPError: return 'false'
    def rests(): return [[s.split()[0], ready(x), s.split()[2]] for x, s in zip(N, many(N, 'Bounds.rest'))]
    def disks(xs): [x.disk('400') for x in xs]; return lambda: [x.disk() for x in xs]
    for how, sick in ('disks', lambda: disks(N[3:])), ('loss', lambda: lossy(N[1], 6)):
        r.events.clear(); heal = sick(); t = time.time(); most = 0; began = None
        while time.time() < (began + 10 if began else t + 45):
            each(a, 'add', 0, 20); v = rests(); most = max(most, k := sum(s[0] == 'true' for s in v)); began = began or k and time.time(); time.sleep(.3)
        heal(); healed = time.time(); V('NET-7 ' + how, began and any(s == ['true', 'false', '0'] for s in v), began and began - t, v)
        while any(s[:2] != ['false', 'true'] for s in rests()) and time.time() < healed + 70: each(a, 'add', 0, 20); time.sleep(.5)
        back = time.time() - healed; time.sleep(1); tasks = [e[2] for e in record(r, 'TASK')]; saves += 1
        V('NET-8 ' + how, most == 1 and back < 70 and 'without' not in tasks and tasks.count('with') == tasks.count('undone') > 0, 'back after', back, tasks); V('NET-7 data', (v := each(a, 'save', 0, n)) == {str(saves): n}, v)
    for x in N[3:]: x.kill()
    time.sleep(6); V('SVD-7/DUR-1 three of five', (v := (each(a, 'save', 0, n), each(a, 'save', 100, 130), each(a, 'post', 0, n))) == ({str(saves + 1): n}, {'1': 30}, {'Accepted': n}), v)
    N[2].disk('9000'); V('DUR-1 two disks', set(v := each(a, 'post', 0, n)) <= {'Unconfirmed', 'Overloaded'}, v); V('SVD-1 two disks', set(v := each(a, 'save', 0, n)) == {'failed'}, v); return V

def exiles(r, control):
    """Three of seven nodes are cut off, and take writes, for longer than `repair-after-s`."""
    r.env['TROUPE_NODE_REPAIR_AFTER_S'] = '8'; N = r.load('Bounds', 7); V = Verdicts(); n = 100; r.well(); text = r.status().stdout; print(text)
    voters = [x for x in N if re.search(rf'^\s*{x.name}\b.* yes ', text, re.M | re.I)]; out = ([x for x in N if x not in voters] + voters)[:3]; rest = [x for x in N if x not in out]
    heal = cut(r, [(x, y) for x in out for y in rest]); time.sleep(20); say(v := each(out[0], 'add', 0, n), each(rest[0], 'add', 0, n)); s = r.status(rest[0]); print(s.stdout)
    V('STA-10 listed', s.returncode == 3 and ('handed over' in s.stdout or 'is unreachable' in s.stdout)); V('STA-13', 'true' not in str(w := each(rest[0], 'set', 0, n)), w)
    if env('CRASH', 0): [x.kill() for x in out]; heal(); [x.start() for x in out]
    else: heal()
    time.sleep(25); say([x.p.poll() for x in out]); w = each(rest[0], 'set', 0, n); V('STA-10', v != {'Acknowledged': n} or all(out[0].name in k for k in w), w); print(r.status(rest[0]).stdout); return V

def full_log(r, control):
    """Durable topics reach `log-disk-mb`."""
    r.env['TROUPE_NODE_LOG_DISK_MB'] = '64'; N = a, b, c = r.load('Bounds', 3); V = Verdicts(); got = co.defaultdict(list); seen = co.Counter(); zero = {t: a('Bounds.head', t).split()[1] for t in range(4)}
    for i in range(900):
        v = a('Bounds.post', 'disk', i % 4, f'm{i}', 200000); seen[v[:2]] += 1; time.sleep(.02)
        if v[:2] == 'ok': got[i % 4].append(f'm{i}')
        if seen['Ov'] > 100: break
    V('DUR-8 refuses', seen['Ov'] > 100, seen); V('saves go on', (v := each(a, 'save', 0, 10)) == {'1': 10}, v); [x.kill() for x in N]; shutil.rmtree(c.data); r.start_all(); time.sleep(8)
    for t in range(4): V('DUR-8 keeps', (v := [m for m in b('Bounds.replay', 'disk', t, zero[t], '-').split() if m != 'Suspended']) == got[t], len(v), len(got[t]), v[:2])
    print(r.status().stdout); return V

def two_restores(r, control):
    """T1020: too old a backup is restored, a reader joins, and the right backup is restored."""
    N = a, b, c = r.load('Bounds', 3); V = Verdicts()
    def backup(name): r.well(); time.sleep(1); [x.kill() for x in N]; [shutil.copytree(x.data, x.data + name) for x in N]
    def restore(name):
        for x in N: x.kill(); shutil.rmtree(x.data); shutil.copytree(x.data + name, x.data); text = open(x.conf).read(); open(x.conf, 'w').write(re.sub(r'(?m)^cluster\s*=.*', '', text) + f'\ncluster=c{name}\n'); r.troupe('restore', '-c', x.conf).check_returncode()
        r.start_all()
    zero = a.ok('Bounds.head', 't').split()[1]; a.ok('Bounds.post', 'disk', 't', 'b', 0); backup('1'); r.start_all(); [a.ok('Bounds.post', 'disk', 't', m, 0) for m in 'cde']; early = a.ok('Bounds.head', 't').split()[1]; backup('2')
    restore('1'); joined = a.ok('Bounds.head', 't').split()[1]; say(zero, early, joined, a.ok('Bounds.post', 'disk', 't', 'x', 0))
    V('a limit above the backup', (v := (a.ok('Bounds.history', 't', early), a('Bounds.replay', 'disk', 't', early, early))) == ('ok [x]', 'Gap x '), v)
    restore('2'); say(a.ok('Bounds.post', 'disk', 't', 'y', 0))
    V('T1020', (v := (a.ok('Bounds.history', 't', joined), a('Bounds.replay', 'disk', 't', zero, joined).replace('Gap Gap', 'Gap'))) == ('ok [y]', 'Gap y '), v); V('whole', (v := a.ok('Bounds.history', 't', '-')) == 'ok [b, c, d, e, y]', v); return V

def late_watchers(r, control):
    """N1056: processes on n2, which is cut off from a quorum, end with sends that wait. n1 watches them up to 3 s later, and loses n2 at 3.3 s."""
    N = r.load('Bounds', 5); a, b = N[:2]; V = Verdicts()
    for turn, how in enumerate(['none', 'kill', 'pause']):
        heal = cut(r, [(b, x) for x in N[2:]]); asks = [(d, w, a.ask('Bounds.late', 'n2', d, f'{turn}{d}{w}', w)) for d in (0, 200, 320, 600, 1500, 3000) for w in ('link', 'monitor', 'call')]; time.sleep(3.3)
        if how != 'none': getattr(b, how)()
        v = [(d, w, *f.result(40).split()) for d, w, f in asks]; heal(); V('P2 ' + how, all(int(e[3]) <= 5000 and (how != 'none' or e[2] != 'NO_CONNECTION') for e in v), v)
        b.start() if how == 'kill' else how == 'pause' and b.resume(); time.sleep(12); r.all('App.ready')
    return V

def stops_beside_old_disks(r, control):
    """Entities stop themselves on healthy nodes while two others restart in turn. Those two then get the disks that they had at that restart."""
    N = r.load('Probe', env('NODES', 6), '-Dspread=14000'); n = 1500; some = N[-2:]; assert r.well()
    assert set(timers.each(N[0], 'bare', n, 'start')) == {'0'}; timers.each(N[0], 'bare', n, 'quit', ms() + 2000); time.sleep(4)
    for x in some: x.kill(); shutil.copytree(x.data, x.data + '.old'); x.start()('App.ready')
    def again():
        ended = {e[1]: e for e in record(r, 'ENDED') if e[2] == 'NORMAL'}; back = {ended[e[1]] for e in record(r, 'START') if e[1] in ended and e[0] > ended[e[1]][0]}
        say(len(ended), 'ended; ran again:', co.Counter(e[3] for e in back), sorted(back)[:5]); return [e for e in back if r.named(e[3]) not in some]
    time.sleep(12); assert r.well(60); again()
    for x in some: x.kill()
    for x in some * (not control): shutil.rmtree(x.data); os.rename(x.data + '.old', x.data)
    for x in some: x.start()
    r.all('App.ready'); r.well(); time.sleep(15); return again()

def versions(r, control):
    """n1 runs the old version of Two.java.in, and the others the new one."""
    r.app, r.flags = 'Mix', ['-Dloads=Two', '-Dboot=0']; r.init(3); N = old, new, _ = r.nodes; lib = r.lib; V = Verdicts()
    for v in 1, 2:
        d = f'{r.dir}/v{v}'; os.makedirs(d + '/META-INF/services'); open(d + '/META-INF/services/dev.troupe.process.MessageCodec', 'w').write('Two$Salts\nTwo$Patterns\n')
        open(d + '/Two.java', 'w').write(re.sub('«(.*?)¦(.*?)»', lambda m: m[v], open(HERE + '/Two.java.in').read())); sp.run([rig.BIN + 'javac', '-proc:none', '-cp', f'{lib}:{r.dir}/classes', d + '/Two.java'], check=True)
    for x in N: r.lib = f'{lib}:{r.dir}/v{min(x.i, 2)}'; x.start()
    r.all('App.ready'); time.sleep(3)
    for rule, x, order, want in [('PRO-10/MSG-1', old, 'echo n2 5 BUSY', 'n=5, mood=BUSY, seat=Seat.row=7.. null'), ('PRO-10', new, 'echo n1 5 CALM', 'extra=, mood=CALM, n=5, seat=Place.row=7.. null'),
            *[('PRO-10', new, 'echo n1 ' + w, '^NO_CONNECTION NO_CONNECTION') for w in ('5 AWAY', '5000000000 CALM')], ('PRO-10', old, 'odd n2', '^NO_CONN'), ('PRO-10', new, 'odd n1', '^NO_CONN'),
            ('PRO-10', old, 'count n2 5', '5Integer'), ('PRO-10', new, 'count n1 5', '5Long'), ('PRO-10', old, 'count n2 5000000000', 'unreadable'),
            *[('C1033', x, f'ask {to} {w}', want) for x, to, want in ((old, 'n2', 'Integer|NO_CONN'), (new, 'n1', 'Long|NO_CONN'), (new, 'n3', 'Long')) for w in ('first', 'second')],
            ('SVD-6', new, 'put a CALM', 'kept'), ('SVD-6', old, 'put a', 'n=2'), ('SVD-6', new, 'put a', 'extra=kept, mood=CALM, n=3'), ('SVD-6', new, 'put b AWAY', 'AWAY'), ('SVD-6', old, 'put b', '^(?!Doc)'), ('SVD-6', new, 'put b', 'AWAY, n=2'),
            ('STA-14', new, 'set a 1 CALM', 'Ack'), ('STA-14', old, 'set a 2 BUSY', 'Ack'), ('STA-14', new, 'get a', r'^.Doc.extra=kept, mood=BUSY, n=2, seat=Place.row=7...$'), ('STA-14', new, 'set b 5000000000 CALM', 'Ack'), ('STA-14', old, 'get b', 'Exception'), ('STA-14', old, 'set b 1 CALM', 'Ack|UNKNOWN_PARTS'), ('STA-14', new, 'get b', 'kept'),
            ('STA-17', old, 'gone', 'Ack.*Gone'), ('STA-17', new, 'gone', 'WRONG_TYPE.*WrongTypeException'), ('MSG-5', new, 'never', 'Exception'), ('MSG-4/C1031', new, 'coded', r'^.(Ack[^ ]* ){6}InvalidMessageException')]:
        V(rule, re.search(want, v := x(*('Two.' + order).split())), x.name, order, '->', v[:400])
    return V

def receive_lets_a_message_overtake(r, control):
    """A handler joins a save that has a callback, makes a `receive`, saves again and calls `continueWith`. Controls: no join, or no `receive`."""
    x = r.load('Late', 3)[0]; v = {w: co.Counter(x('Late.book', w + str(i), w) for i in range(10)) for w in (('unjoined', 'no-receive') if control else ('overtaken', 'unanswered'))}; say(v)
    return any(set(c) - {'[first, second, message]', 'saved'} for c in v.values())

def idle_stop_drops_postponed(r, control):
    """`onIdle` calls `become`, which frees a postponed request, and stops in the callback of its save. Control: it stops in `onIdle` itself."""
    x = r.load('Late', 3)[0]; v = co.Counter(x('Late.batch', ('direct' if control else 'callback') + str(i)) for i in range(10)); say(v); return v['handled'] < 10

def idle_stop_spins(r, control):
    """`onIdle` stops in the callback of `ended()` or of its own `moveTo`. Control: in that of `catchUp()`, or of a plain future."""
    N = r.load('Spin', 3); wrong = 0
    for what in ('caught-up', 'plain') if control else ('ended', 'home', 'nowhere'):
        for i in range(2):
            x = r.named(N[0]('Spin.wake', f'{what}{i}')); time.sleep(4); v = x('Spin.counts', f'{what}{i}'); say(what, 'onIdle, stop(), whereIs:', v); wrong += int(v.split()[0]) > 3
    return wrong

def passivation_drops_a_moves_callback(r, control):
    """A callback waits for a stage that follows the entity's own `moveTo`, which has answered at once and ended nothing. Control: it follows `whereIs`."""
    x = r.load('Stay', 3)[0]; v = {w: co.Counter(x('Stay.go', w + str(i), w) for i in range(5)) for w in (['where'] if control else ['home', 'nowhere'])}; say(v, record(r, 'ANSWER')[::5])
    return any(c['ran'] < 5 for c in v.values())
