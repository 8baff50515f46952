from rig.data import *
from rig.operations import *
from rig.servers import Server
from upgrades.chat import E, OLD, warnings
FINDS = ['relist-storm']
def relist_storm(r, control):
    """A chat with USERS users in ROOMS rooms each is stopped, copied and restored, or with UPGRADE=1 upgraded. The control only restarts."""
    users, rooms, old = int(E('USERS', 600)), int(E('ROOMS', 900)), OLD() if E('UPGRADE') else None; r.app = 'Import'
    ns = r.found(3, old); assert r.well() and ns[0]('Import.listed') == 'ok'
    def fill(i):
        mine = [f'r{q}' for q in random.Random(i).sample(range(2000), rooms)]
        assert any(ns[i % 3]('Import.user', f'u{i}', *mine) == 'ok' for _ in range(20))
    each(fill, range(users), 4); log('imported', users * rooms, 'memberships'); assert r.well(quiet=True); each(Node.term, ns)
    if not control and not old: each(Node.backup, ns); r.restore(ns, 'second')
    r.server_jvm = ['-Xms' + E('HEAP', '1g'), '-Xmx' + E('HEAP', '1g')]; ns = r.nodes = [Server(r, x.i) for x in ns]; assert r.start(ns, old if control else None, 100)
    began = time.time(); end = [began + int(E('SECS', 150))]; seen = []; n = itertools.count(); complete = []
    def probe(what):
        while time.time() < end[0]:
            i = next(n); t = time.time(); x = ns[i % 3]
            code, body = x.http(8180, *{'post': ('POST', '/v1/rooms/lobby/posts', {'author': 'bob', 'text': 'hi'}), 'join': ('PUT', f'/v1/rooms/lobby/members/new{i}'), 'list': ('GET', '/v1/rooms/r1/members')}[what])
            if what == 'list' and code == 200:
                code = 'complete' if json.loads(body)['complete'] else 'incomplete'
                if code == 'complete' and not complete: complete.append(time.time() - began); end[0] = time.time() + 20
            seen.append((what, code, time.time() - t)); time.sleep(.5)
    ts = [threading.Thread(target=probe, args=[w]) for w in ('post', 'join', 'list')]; [t.start() for t in ts]; at = 0
    while any(t.is_alive() for t in ts):
        time.sleep(10); new = seen[at:]; at += len(new)
        log(dict(collections.Counter(f'{w} {c}' for w, c, _ in new)), f'slowest {max([t for *_, t in new], default=0):.1f} s; exits', [x.p.poll() for x in ns], 'problems', str(r.status(ns[1])['problems'])[:150])
    warnings(r); failed = [s for s in seen if s[0] != 'list' and not 200 <= s[1] < 300]; log('lists complete after', complete, 's; failed posts and joins:', len(failed))
    return not complete or len(failed) > 3 or any(x.p.poll() is not None for x in ns)
