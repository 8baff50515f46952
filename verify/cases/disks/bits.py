"""Bits that change in the files of the logs."""
from rig.store import *
FINDS = ['silent-hole', 'three-damaged-stores']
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
def flip(file, at):
    with open(file, 'r+b') as o: o.seek(at); b = o.read(1)[0]; o.seek(at); o.write(bytes([b ^ 4]))
def three_damaged_stores(r, control):
    """Of three nodes, one has a changed bit in its journal, one in its manifest, and one in a table file. In the control only the first has."""
    ns = r.up(3); topics = [f't{i}' for i in range(20)]; sent = sealed_history(r, topics, 10, 5_000); each(Node.kill, ns); assert r.start(ns) and r.well(90)
    late = [next(r.ids) for _ in range(5)]; [r.must('post', 'late', v) for v in late]; each(Node.kill, ns); logs = [x.data + '/logs/' for x in ns]
    for f in glob.glob(logs[0] + 'journal-*'):
        for m in re.finditer(f'TEXT{late[1]}END'.encode(), open(f, 'rb').read()): flip(f, m.start())
    if not control:
        f = max(glob.glob(logs[1] + 'MANIFEST-*')); flip(f, os.path.getsize(f) // 2); flip(max(glob.glob(logs[2] + '*.sst'), key=os.path.getsize), 100)
    r.start(ns, secs=40); time.sleep(10); log(r.said()); r.troupe('accept-loss', at=ns[0]); assert r.well(90); r.errors()
    assert sum(bool(glob.glob(x.data + '/logs.damaged-*')) for x in ns) == (1 if control else 3)
    lost = [v for t, vs in {**sent, 'late': late}.items() for page in [r.read('history', t)] for v in vs if v not in posts(page)]
    log(len(lost), 'posts are gone'); return bool(lost)
