"""Full and damaged disks beneath durable topics."""
from rig.store import *
FINDS = ['silent-hole', 'full-disks-and-a-withdrawal']
def spoil(x, v):
    """Flips one bit of a text wherever a volume has it. Returns how often."""
    count = 0
    for f in glob.glob(x.data + '/logs/volume-*'):
        with open(f, 'r+b') as o:
            for m in re.finditer(f'TEXT{v}END'.encode(), o.read()): o.seek(m.end() + 5); b = o.read(1)[0]; o.seek(m.end() + 5); o.write(bytes([b ^ 1])); count += 1
    return count
def silent_hole(r, control):
    """One bit of a post changes on two disks, and later the third is replaced. In the control it changes on one."""
    ns = r.up(5); sent = sealed_history(r, ['t'], 30, 10_000)['t']; v = sent[14]; homes = [x for x in ns if in_volumes(x, v)]; assert len(homes) == 3
    for x in homes[:1 if control else 2]: assert spoil(x, v); log('one bit of post 15 changes on', x.name)
    x = homes[2]; log(r.said()); x.kill(); x.wipe(); log(x.name, 'gets a new disk'); assert r.start([x]) and r.well(90); time.sleep(5)
    page = r.read('history', 't'); missing = [i + 1 for i, v in enumerate(sent) if v not in posts(page)]
    log('history lacks the posts', missing, 'and says lost:', page['lost'], 'expired:', page['expired']); r.errors(); said = r.said(); log(said)
    if not missing: return 'All is well' not in said
    if control or missing != [15] or not page['lost'] or 'ARE LOST' not in said: return True
    each(Node.term, ns); assert r.start(ns) and r.well(90); said = r.said(); log('after a restart of all,', said); r.must('post', 't', next(r.ids))
    return 'ARE LOST' not in said or r.troupe('accept-loss', at=ns[0])[0] != 0 or not r.well(30, quiet=True)
def full_disks_and_a_withdrawal(r, control):
    """Three of five disks fill up one after the other. Then a message of each topic is withdrawn. In the control all three fill at once."""
    r.kind = Small; ns = r.up(5); topics = [f't{i}' for i in range(60)]; sent = {t: [] for t in topics}
    def post(t): sent[t].append(v := next(r.ids)); r.must('post', t, v)
    for _ in range(3): each(post, topics)
    for x in ns[:3]:
        if not control: each(post, topics); each(post, topics)
        x.fill(); log(x.name, 'has only its reserve left'); time.sleep(3)
    log('a post now gets', r.ask('post', 't0', 0)); assert all(posts(r.read('history', t)) == sent[t] for t in topics); log('all histories can be read')
    def withdraw(offset): got = collections.Counter(re.sub(r'\d.*', '', a) for a in each(lambda t: r.ask('withdraw', t, offset=offset), topics)); log('withdrawals:', dict(got)); return got
    withdraw(1); time.sleep(10); unread = [t for t, page in zip(topics, each(lambda t: r.read('history', t, secs=20), topics, 60)) if page is None]
    log(len(unread), 'of', len(topics), 'histories cannot be read:', getattr(r, 'last_error', '')); withdraw(2); log(r.said())
    for x in ns[:3]: x.free()
    time.sleep(8); log('with room again,', sum(r.read('history', t, secs=10) is not None for t in topics), 'can be read'); return bool(unread)
