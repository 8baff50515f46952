from rig.data import *
from rig.operations import *
from rig.servers import Client, Server
from upgrades.chat import E, OLD, warnings
class Phone:
    """A client that comes back by the protocol."""
    def __init__(s, r, user): s.r, s.user, s.pos, s.left, s.since, s.c, s.got, s.n = r, user, {}, {}, None, None, [], 0
    def pump(s, connect=True):
        if s.c:
            ended = s.c.ended
            for m in s.c.got[s.n:]:
                s.n += 1; s.got.append(m)
                if m['type'] == 'signed_in': s.since = s.since or m.get('time')
                if m['type'] in ('post', 'live', 'gap') and 'position' in m: s.pos[m['room']] = m['position']; s.left.pop(m['room'], 0)
                if m['type'] == 'left':
                    if 'rejoined' in m: s.pos[m['room']] = m['rejoined']
                    elif m['room'] in s.pos: s.left[m['room']] = s.pos.pop(m['room'])
            if ended: s.c = None
        if not s.c and connect:
            try: s.c = Client(random.choice(s.r.live()), s.user, positions=s.pos, left=s.left, **({'since': s.since} if s.since else {})); s.n = 0
            except Exception: pass
    def away(s):
        if s.c: s.c.close(); time.sleep(.1); s.pump(False)
def history(x, room, limit=37):
    out = []
    while True:
        a = x.api('GET', f'/rooms/{room}/posts?limit={limit}' + (f'&before={out[0]["position"]}' if out else '')); out = a['posts'] + out
        if not a['more']: return out
class Talk:
    def __init__(s, r):
        s.r, s.rooms, s.users, s.n, s.posts, s.member, s.on, s.told = r, [f'r{i}' for i in range(12)], [f'u{i}' for i in range(12)], itertools.count(), collections.defaultdict(dict), {}, False, set()
        for u in 'ada', 'eve': each(lambda q: r.live()[0].api('PUT', f'/rooms/{q}/members/{u}'), s.rooms, 4)
        s.ada, s.eve = Phone(r, 'ada'), Phone(r, 'eve'); s.ada.pump(); s.eve.pump()
    def post(s, q):
        t = f'p{next(s.n)}'; s.posts[q][t] = None; end = time.time() + 40
        while time.time() < end:
            if s.r.live():
                code, body = random.choice(s.r.live() or s.r.nodes).http(8180, 'POST', f'/v1/rooms/{q}/posts', {'author': 'bob', 'text': t, 'key': t, 'data': 'x' * 600})
                if 200 <= code < 300: s.posts[q][t] = time.time(), json.loads(body)['position']; return
            time.sleep(.3)
    def change(s):
        k = q, u = random.choice(s.rooms[:4]), random.choice(s.users); want = not (s.member.get(k) or [0])[0]
        if s.r.live():
            code, _ = random.choice(s.r.live() or s.r.nodes).http(8180, 'PUT' if want else 'DELETE', f'/v1/rooms/{q}/members/{u}'); s.member[k] = (want, time.time()) if code == 204 else None
    def load(s):
        def loop(f):
            while s.on: f(); time.sleep(.15)
        s.on = True; busy = random.sample(s.rooms, 8); s.ts = [threading.Thread(target=loop, args=[f], daemon=True) for f in [s.change, s.ada.pump] + [lambda: s.post(random.choice(busy))] * 3]; [t.start() for t in s.ts]
    def stop(s): s.on = False; [t.join() for t in s.ts]
    def forget_after(s, t):
        for m, i in [(s.member, 1)] + [(p, 0) for p in s.posts.values()]:
            for k, v in m.items():
                if v and v[i] > t: m[k] = None
    def check(s):
        bad = []; x = random.choice(s.r.live()); s.ada.pump(); s.eve.pump(); time.sleep(3); s.ada.pump(); s.eve.away()
        inside = dict(zip(s.users, each(x.rooms_of, s.users, 4)))
        for q in s.rooms:
            h = history(x, q); at = {p['text']: p['position'] for p in h}
            if len(at) < len(h): bad.append(('TWICE', q))
            for t, v in s.posts[q].items():
                if v and at.get(t) != v[1]: bad.append(('MOVED' if t in at else 'LOST', q, t))
            for c in s.ada, s.eve:
                got = [m for m in c.got if m.get('room') == q]; texts = [m['text'] for m in got if m['type'] == 'post']
                if len(set(texts)) < len(texts): bad.append(('REPEAT ' + c.user, q, len(texts) - len(set(texts))))
                if any(t not in texts and (f'MISSED {c.user}', q, t) not in s.told for t in at) or E('TRACE') and c is s.eve: log(c.user, q, 'got', runs(got), 'history', runs(h))
                bad += [(f'MISSED {c.user}', q, t) for t in at if t not in texts] + [(f'gap {m["reason"]} {c.user}', q, i) for i, m in enumerate(got) if m.get('lost')] + [('LEFT', q, i) for i, m in enumerate(got) if m['type'] == 'left']
            for _ in range(10):
                a = x.api('GET', f'/rooms/{q}/members')
                if a['complete'] or q != 'r0': break
                time.sleep(1)
            if not a['complete']: bad.append(('INCOMPLETE', q, time.time()))
            for u in s.users:
                if a['complete'] and (u in a['users']) != (q in inside[u]): bad.append(('SPLIT', q, u, str(s.member.get((q, u))), time.time()))
                if s.member.get((q, u)) and s.member[q, u][0] != (q in inside[u]): bad.append(('MEMBER', q, u))
        bad = [b for b in bad if b not in s.told]; s.told |= set(bad); log('checked', sum(map(len, s.posts.values())), dict(collections.Counter(b[0] for b in bad)), list({b[0]: b for b in bad}.values())); return bad
def chat_procedures(r, control):
    r.kind = Server; R = random.Random(int(E('SEED', 1))); r.env = {'TROUPE_NODE_SHARDS': '48', 'TROUPE_NODE_REPAIR_AFTER_S': E('REPAIR', '25')}; plan = E('PLAN').split(); old = OLD() if 'upgrade' in plan else None
    r.found(int(E('N', 5)), old); assert r.well(); d = Talk(r); out = []
    def up(xs):
        if not r.start(xs, old, secs=70): log(r.troupe('status', at=xs[0])); warnings(r); raise Exception('NOT BACK')
    for step, op in enumerate(plan):
        live = r.live(); x, y = R.sample(live, 2); log('=====', op, x.name, y.name, [n.name for n in live]); d.load(); time.sleep(4)
        if op == 'upgrade': each(Node.term, live); old = None; up(live)
        if op == 'add': up([r.add()])
        if op == 'return': up(out); out = []
        if op == 'restart': x.term(); up([x])
        if op in ('drain', 'drain2'):
            def drain(n):
                if r.admin('drain', n.name, at=n)[0] == 0: n.up = False; n.p.wait(100); out.append(n)
            each(drain, [x, y] if op == 'drain2' else [x])
        if op in ('disk', 'disk2', 'alldisk', 'alldisk2'):
            lost = [x, y] if '2' in op else [x]; dead = live if 'all' in op else lost; each(Node.kill, dead); each(Node.wipe, lost); up(dead)
        if op in ('logs2', 'state2'): each(Node.kill, [x, y]); [shutil.rmtree(f'{n.data}/{op[:-1]}') for n in (x, y)]; up([x, y])
        if op in ('lose', 'lose2'): lost = [x, y] if '2' in op else [x]; each(Node.kill, lost); out += lost; time.sleep(5)
        if op == 'killall': each(Node.kill, live); up(live)
        if op == 'stopall': each(Node.term, live); up(live)
        if op == 'putback': each(lambda n: n.snapshot(f'p{step}'), [x, y]); time.sleep(8); each(Node.kill, [x, y]); each(lambda n: n.put_back(f'p{step}'), [x, y]); up([x, y])
        if op == 'restore':
            t = time.time() - 1; r.well(20, quiet=True)
            for n in R.sample(live, len(live)): n.snapshot(f'b{step}'); time.sleep(R.choice([1, 2, 4]))
            d.stop(); each(Node.term, live); d.forget_after(t); r.restore(live, f'c{step}', f'b{step}'); r.setting(r.dir + '/c/cluster.properties', 'cluster', f'c{step}'); each(Node.wipe, out); up(live); d.load(); r.settle()
        if not r.well(90): warnings(r); return True
        time.sleep(2); d.stop(); d.check()
        seeds = ', '.join(f'127.0.0.1:{7400 + n.i}' for n in r.live())
        for f in [n.file for n in r.nodes] + [r.dir + '/c/cluster.properties']: r.setting(f, 'seeds', seeds)
    warnings(r)
def runs(ms):
    out = []
    for m in ms:
        p = m.get('position', '-' * 16 + '-0'); e, o = p[:3], int(p[17:]) % 10000
        if m.get('type', 'post') != 'post':
            if 'position' in m: out.append(f"{m['type']}:{m.get('reason', '')}:{e}-{o}")
        elif out and isinstance(out[-1], list) and out[-1][0] == e and out[-1][2] == o - 1: out[-1][2] = o
        else: out.append([e, o, o])
    return out
