"""Writes data of every kind, records what was confirmed, and checks it."""
import collections, itertools, json, random, threading, time
from rig.operations import each, log
KINDS = {'Dur.eset': 'Dur.ereg', 'Dur.einc': 'Dur.ecount', 'Ops.add': 'Ops.set', 'Ops.inc': 'Ops.count', 'Ops.put': 'Ops.map', 'Dur.book': 'Dur.bookings', 'Dur.post': 'Dur.posts', 'Dur.save': 'Dur.saves', 'Dur.note': 'Dur.notes', 'Dur.remind': 'Dur.reminders'}
class Data:
    pause = .1 # Between the writes of one thread of the load.
    def __init__(s, rig, keys=60, kinds=KINDS):
        s.r, s.keys, s.kinds, s.ids, s.ops, s.on, s.delay, s.gone = rig, keys, list(kinds), itertools.count(1), collections.defaultdict(dict), False, (5, 40), {}
    def write(s, kind, key, node=None):
        v = next(s.ids); delay = random.uniform(*s.delay); node = node or random.choice(s.r.live())
        op = s.ops[kind, key][v] = {'ok': None, 'at': time.time(), 'due': time.time() + delay}
        op['r'] = r = node(kind, key, v, int(delay * 1000), timeout=40); op['end'] = time.time()
        if r.startswith('ok'):
            op['ok'] = time.time()
            if kind == 'Ops.add' and v % 3 == 0:
                s.gone[v] = None
                if node('Ops.remove', key, v) == 'ok': s.gone[v] = time.time()
        return r[:2] == 'ok'
    def fill(s, prefix='k', times=2):
        done = each(lambda a: s.write(*a), [(k, f'{prefix}{i}') for _ in range(times) for i in range(s.keys) for k in s.kinds]); log('wrote', sum(done), 'of', len(done))
    def load(s, threads=6, prefix='k'):
        def work():
            while s.on:
                try: s.write(random.choice(s.kinds), f'{prefix}{random.randrange(s.keys)}')
                except IndexError: pass
                time.sleep(s.pause)
        s.on = True; s.threads = [threading.Thread(target=work, daemon=True) for _ in range(threads)]
        for t in s.threads: t.start()
    def stop(s):
        s.on = False
        for t in s.threads: t.join()
    def forget_after(s, t):
        """What was confirmed after t may or may not be there."""
        for op in (op for ops in s.ops.values() for op in ops.values()):
            if op['ok'] and op['ok'] > t: op['ok'] = None
        s.gone = {v: at if at and at <= t else None for v, at in s.gone.items()}
    def read(s, kind, key, end):
        while True:
            r = random.choice(s.r.live())(KINDS[kind], key, timeout=30)
            if not r.startswith(('ERROR', '[false')) or time.time() > end: return r
            time.sleep(.5)
    def unheard(s, secs=30):
        """Reminders that are due and have not fired, and messages that were not exported. It wakes no entity."""
        for left in range(secs, -1, -1):
            heard = set(s.r.events); now = time.time() if left == secs else now
            out = [(kind, key, v) for (kind, key), ops in list(s.ops.items()) for v, op in list(ops.items()) if op['ok'] and
                (kind == 'Dur.remind' and op['due'] < now and f'fired {v}' not in heard or kind in ('Dur.book', 'Dur.post') and f'exported {v}' not in heard)]
            if not out: break
            time.sleep(1)
        log('UNHEARD' if out else 'all heard', dict(collections.Counter(k[0] for k in out)), out[:6], 'gaps', sum(e.startswith('gap') for e in heard)); return out
    def check(s, secs=30):
        bad = collections.defaultdict(list); end = time.time() + secs
        def one(item):
            (kind, key), ops = item; want = {v for v, op in list(ops.items()) if op['ok']}; r = s.read(kind, key, end)
            def flag(what, x):
                if x: bad[f'{what} {kind}'].append((key, x))
            if r.startswith('ERROR'): return flag('unreadable', r[:200])
            r = json.loads(r)
            if r[0] is False: flag('not byAllHomes', 1)
            if kind == 'Dur.eset':
                done = [o for o in ops.values() if o['ok']]; last = max([o['at'] for o in done], default=0)
                seen = [o for o in ops.values() if o.get('r', '').startswith('ok')]
                flag('TOKEN', [(a['r'], b['r']) for a in seen for b in seen if a['end'] < b['at'] and int(a['r'][3:]) > int(b['r'][3:])][:1])
                return flag('LOST', done and not r[1]), flag('STALE', [(v, r[1]) for v in r[1] if ops[v]['ok'] and ops[v]['ok'] < last])
            if kind in ('Ops.inc', 'Dur.einc'): return flag('LOST', r[1] < len(want) and (r[1], len(want))), flag('TWICE', r[1] > len(ops))
            if kind[:3] == 'Ops': got = r[1]
            elif kind in ('Dur.book', 'Dur.post'): got = [m[0] for m in r[0]]
            else: got = r[1] + r[2] if kind == 'Dur.remind' else r[0]
            flag('LOST', sorted(want - set(got) - set(s.gone))); flag('TWICE', len(got) - len(set(got))); flag('ALIEN', set(got) - set(ops)); flag('BACK', [v for v in got if s.gone.get(v)])
            if kind == 'Dur.book': flag('TORN', [m[1] for m in r[0]] != list(range(1, r[1] + 1)) and r)
        each(lambda i: time.time() < end + 30 and one(i), list(s.ops.items()), 24)
        log('checked', sum(bool(op['ok']) for ops in s.ops.values() for op in ops.values()), 'confirmed of', sum(map(len, s.ops.values())), 'writes:', 'BAD' if bad else 'all there')
        for k, v in bad.items(): log(' ', k, len(v), str(v[:4])[:200])
        return bad
