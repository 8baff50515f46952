"""Load under random faults, and a checker of the record."""
import collections as co, glob, itertools, os, random, shutil, subprocess as sp, threading, time
from rig import judge_saves, judge_sends
def say(*a): print(time.strftime('%T'), *a)
def nft(rules): sp.run(['nft', '-f', '-'], input=rules, text=True, check=True)
def cut(r, pairs):
    """Drops all packets between each pair of nodes, until the result is called."""
    nft('table inet t { chain c { type filter hook input priority 0;\n' + ''.join(f'ip saddr 127.0.0.{x.i} ip daddr 127.0.0.{y.i} drop\n' for a, b in pairs for x, y in ((a, b), (b, a))) + '}\n}\n')
    return lambda: nft('delete table inet t\n')
def fault(r, f, R):
    N = r.nodes; k = R.randint(1, 2 if len(N) >= 5 else 1); some = R.sample(N, k); say(f, [x.name for x in some])
    if f == 'none': time.sleep(5)
    elif f in ('kill', 'term', 'all'):
        if f == 'all': some = N
        for x in some: x.p.terminate() if f == 'term' else x.p.kill()
        for x in some: x.p.wait()
        time.sleep(R.choice([0, 2, 7]))
        for x in some: x.start()
    elif f == 'pause':
        for x in some: x.pause()
        time.sleep(R.choice([1, 2.5, 4, 8]))
        for x in some: x.resume()
    elif f == 'cut': heal = cut(r, [(a, b) for a in some for b in N if b not in some and R.random() < .9] or [N[:2]]); time.sleep(R.choice([2, 5, 9])); heal()
    elif f == 'wipe' and r.well():
        for x in some: x.kill()
        for x in some: shutil.rmtree(x.data); x.start()
        r.all('App.ready'); r.well()
    elif f == 'old' and r.well():
        for x in some: x.kill(); shutil.copytree(x.data, x.data + '.old'); x.start(); x('App.ready')
        time.sleep(6)
        if r.well():
            for x in some: x.kill()
            for x in some: shutil.rmtree(x.data); os.rename(x.data + '.old', x.data); x.start()
            r.all('App.ready'); r.well()
        for x in some: shutil.rmtree(x.data + '.old', ignore_errors=True)
    elif f == 'reset':
        for _ in range(4):
            nft('table inet t { chain c { type filter hook input priority 0; ip daddr 127.0.0.%d tcp dport 7401-7409 tcp flags & (rst|syn) == 0 reject with tcp reset\n}\n}\n' % some[0].i); time.sleep(.05); nft('delete table inet t\n'); time.sleep(R.uniform(.7, 1.5))
    elif f == 'stall': heal = cut(r, [(a, b) for a in some for b in N if b not in some]); time.sleep(1.2); heal(); time.sleep(2)
    elif f == 'nap': some[0].pause(); time.sleep(1.3); some[0].resume(); time.sleep(2)
    elif f == 'disk':
        some = R.sample(N, R.choice([1, 2, 2, 3, len(N)])); how = f"{R.choice(os.environ.get('MODES', 'ssswwfrh'))} {R.choice([100, 100, 30, 3])} {R.choice(['/data/', '/data/logs', '/data/state'])}"; say(' ', how, [x.name for x in some])
        for x in some: x.disk(how)
        time.sleep(R.choice([1, 4, 8]))
        for x in some: x.disk()
    elif f == 'damage' and r.well():
        for x in some: x.kill()
        for x in some:
            for p in glob.glob(x.data + '/logs/*') + glob.glob(x.data + '/state/*'):
                if (n := os.path.getsize(p)) and R.random() < (.7 if p.endswith(('.log', '.sst')) or 'volume-' in p else .07):
                    with open(p, 'r+b') as o:
                        how = R.choice(['cut', 'zero', 'noise']); o.seek(at := R.randrange(n)); say(' ', how, p[len(r.dir):], at, n)
                        o.truncate() if how == 'cut' else o.write(bytes(min(4096, n - at)) if how == 'zero' else R.randbytes(1))
            x.start()
        r.all('App.ready'); r.well()
    elif f == 'wild':
        if len(N) < 7 and R.random() < .5: r.add(); time.sleep(R.uniform(2, 6))
        elif R.random() < .5 and r.well(): say('  wiping'); some[0].kill(); shutil.rmtree(some[0].data); some[0].start(); time.sleep(R.uniform(2, 6))
        for _ in range(4):
            x, g, t = R.choice(N), R.choice(['kill', 'pause', 'cut']), R.choice([.5, 3, 6, 11]); say(' ', g, x.name, t)
            if g == 'kill' or not x.alive(): x.kill(); time.sleep(t); x.start()
            elif g == 'pause': x.pause(); time.sleep(t); x.resume()
            else: heal = cut(r, [(x, y) for y in N if y is not x]); time.sleep(t); heal()
            time.sleep(R.uniform(0, 3))
        time.sleep(5)
    elif f == 'lose2' and len(N) > 4 and r.well():
        for x in R.sample(N, 2): x.kill(); N.remove(x)
        time.sleep(12); r.well()
    elif f == 'join' and len(N) < 7: r.add()('App.ready')
    elif f == 'leave' and len(N) > 3:
        v = r.troupe('drain', some[0].name, '-c', some[0].conf); say(v.stdout[-200:], v.stderr[-100:] if v.returncode else '')
        if not v.returncode: some[0].kill(); N.remove(some[0])
    elif f == 'lose' and len(N) > 3 and r.well(): some[0].kill(); N.remove(some[0]); time.sleep(12); r.well()
    for x in N:
        if not x.alive(): say('restarting', x.name, x.p.returncode); x.start()
    if set(v := r.all('App.ready')) != {'ok'}: say('NOT READY', v)
def run(r, n, seed, secs, faults='kill,term,all,pause,cut,wipe,old', repair=60):
    if 'disk' in faults: r.faulty_disks()
    r.app, r.flags = 'Wire' if r.judges_sends else 'Flow', ['-Dexport=true', '-Dflow=' + os.environ.get('FLOW', 'false')]; r.env['TROUPE_NODE_REPAIR_AFTER_S'] = str(repair); r.up(n)
    R = random.Random(seed); H = []; go = [True]; ids = itertools.count(); IDS = 8; subs = {}
    SAVED, TOPICS = ['w', 'wi', 'n', 'ni'], ['a', 'ai', 'e', 'ei', 't']
    zero = {(k, str(i)): r.nodes[0].ok('publish', k, i, 'first', 0).split()[1].split('-')[0] + '-0' for k in TOPICS for i in range(IDS)}
    def do(*w):
        t = time.time(); v = random.choice(r.nodes)(*w, t=7); H.append((t, time.time(), tuple(map(str, w)), v)); return v
    def client():
        while go[0]:
            k, i, op, p = random.choice(SAVED + TOPICS), random.randrange(IDS), f'o{next(ids)}', random.random()
            pad = random.choice([0] * 60 + [3000] * 6 + [70000])
            if k[0] in 'wna' and p < .12: do('call', k, random.choice([i, f'r{random.randrange(300)}']), 'remind', op, random.choice([0, 100, 1000, 8000]))
            elif k[0] in 'wna' and p < .35: do('call', k, i, random.choice(['read'] * 6 + ['quit']), op, 0)
            elif k != 't' and p > .99: do('stop', k, i)
            elif k in SAVED: w = random.choice(['add'] * 30 + ['fail', 'addquit']); do('call', k, i, w, 'F' + op if w == 'fail' else op, pad)
            elif p > .93: do('head', k, i)
            elif p > .87: do('history', k, i, '-', random.choice([1, 5, 40]), '-')
            elif k[0] == 'a' and p > .85: do('publish', k, i, 'F' + op, pad)
            else:
                t = time.time()
                while not do('publish', k, i, op, pad).startswith('ok') and time.time() < t + 40: time.sleep(.2)
            time.sleep(.06)
    def watch():
        while go[0]:
            for x in list(r.nodes):
                if x.alive() and x.p.pid not in subs:
                    subs[x.p.pid] = x
                    for (k, i), z in zero.items():
                        if int(i) % 2: x.ask('subscribe', k, i, x.p.pid, z)
            time.sleep(.5)
    T = [threading.Thread(target=f, daemon=True) for f in [client] * (5 if r.judges_sends else 10) + [watch]]; [t.start() for t in T]; end = time.time() + secs
    while time.time() < end: time.sleep(R.choice([1, 3, 6])); fault(r, R.choice(faults.split(',')), R)
    go[0] = False; [t.join() for t in T]; say(r.all('Flow.cases')[0]); say('well', r.well()); time.sleep(22)
    bad = False
    if r.judges_sends: say(r.all('Wire.finals')); time.sleep(.5); bad = judge_sends.check(r, set(faults.split(',')) <= {'none', 'reset', 'stall', 'nap', 'join'})
    return bad | judge_saves.check(r, H, zero, [p for p, x in subs.items() if x.alive() and x.p.pid == p])
