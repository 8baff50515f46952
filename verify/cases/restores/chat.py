from rig.data import *
from rig.operations import *
from rig.servers import Client, Server
FINDS = ['restore-then-leave', 'restore-repeats-numbers', 'get-without-locale']
def post(x, text, room='lobby'): return x.api('POST', f'/rooms/{room}/posts', {'author': 'bob', 'text': text, 'key': text})
def restore_then_leave(r, control):
    """Ada's phone is away. The cluster is restored from a backup of all stopped nodes. Three posts follow, and she leaves on her laptop. The control only restarts."""
    r.kind = Server; ns = r.found(3); assert r.well(); ns[0].api('PUT', '/rooms/lobby/members/ada')
    phone = Client(ns[0], 'ada'); phone.wait('live'); post(ns[0], 'p0'); position = phone.wait('post')['position']; phone.close()
    time.sleep(2); assert r.well(quiet=True); each(Node.term, ns)
    if not control: each(Node.backup, ns); r.restore(ns, 'second')
    assert r.start(ns) and r.settle()
    for text in 'p1', 'p2', 'p3': post(ns[1], text)
    laptop = Client(ns[1], 'ada'); laptop.wait('live'); laptop.send(type='leave', id=1, room='lobby'); laptop.wait('done'); time.sleep(1)
    phone = Client(ns[2], 'ada', positions={'lobby': position}); phone.wait('left'); time.sleep(3); log('the phone is told', phone.got)
    return [m['text'] for m in phone.all('post')] != ['p1', 'p2', 'p3'] and not any(m['lost'] for m in phone.all('gap'))
def restore_repeats_numbers(r, control):
    """Posts are made between a backup and its restore, and after it. The control only restarts."""
    r.kind = Server; ns = r.found(3); assert r.well(); post(ns[0], 'p0'); time.sleep(2); assert r.well(quiet=True)
    for x in ns: x.snapshot()
    before = [post(ns[0], f'old{i}') for i in range(3)]; each(Node.term, ns)
    if not control: r.restore(ns, 'second')
    assert r.start(ns) and r.settle(); after = [post(ns[0], f'new{i}') for i in range(3)]; log('before', before); log('after ', after)
    return after[0]['number'] <= before[-1]['number']
def get_without_locale(r, control):
    """`get` and `whereis` of names that are not ASCII, with no locale, as under cron or systemd. The control has LC_ALL=C.UTF-8."""
    r.kind = Server; ns = r.found(3); assert r.well(); ns[0].api('PUT', '/rooms/caf%C3%A9/members/zo%C3%AB'); ns[0].api('PUT', '/rooms/lobby/members/zo%C3%AB'); post(ns[0], 'p', 'caf%C3%A9')
    env = {k: v for k, v in os.environ.items() if not k.startswith(('LANG', 'LC_'))} | {'TROUPE_PREBUILT': '1'} | ({'LC_ALL': 'C.UTF-8'} if control else {}); said = []
    for words in ['get', 'rooms/zoë'], ['whereis', 'room/café'], ['get', 'members/lobby', '--json']:
        p = sp.run([r.checkout + '/bin/troupe', *(w.encode() for w in words), '-c', ns[0].file], env=env, capture_output=True); log(ascii(words), p.returncode, p.stdout, p.stderr); said.append(b'' if p.returncode else p.stdout)
    return b'holds nothing' in said[0] or b'nobody' in said[1] or b'zo?' in said[2]
def made_durable(r, control):
    r.kind = Server; r.options = ['--keep-posts', '0']; ns = r.found(3); assert r.well(); rooms = [f'r{i}' for i in range(6)]; n = itertools.count()
    def round():
        for x in r.live(): log(x.name, each(lambda q: (lambda a: (a[0], json.loads(a[1]).get('position', '')[:4]))(x.http(8180, 'POST', f'/v1/rooms/{q}/posts', {'author': 'bob', 'text': f'p{next(n)}'})), rooms))
    for i, q in enumerate(rooms): post(ns[i % 3], 'secret', q); ns[0].api('PUT', f'/rooms/{q}/members/ada')
    c = Client(ns[2], 'ada'); round(); r.options = []
    for x in ns:
        x.term(); assert r.start([x]) and r.well(); round(); time.sleep(1)
    log([(m['type'], m.get('text') or m.get('reason')) for m in c.got if m.get('room') == 'r1']); c = Client(ns[0], 'ada', positions={}); time.sleep(3)
    for q in rooms: log([m.get('text') or m['type'] for m in c.got if m.get('room') == q])
