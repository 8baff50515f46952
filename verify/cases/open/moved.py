from rig.data import *
from rig.operations import *
FINDS = ['moved-comes-too-late']
def moved_comes_too_late(r, control):
    """All nodes crash. The very volumes of some come back on other machines, and the operator runs `recover --moved`. In the control all of them move."""
    r.env = {'TROUPE_NODE_SHARDS': '16'}; ns = r.found(4); assert r.well(); d = Data(r, keys=24, kinds=['Dur.post', 'Dur.save', 'Ops.add']); d.fill(times=1); assert r.well(quiet=True)
    keys = [f'k{i}' for i in range(24)]; before = {k: ns[0]('Dur.head', k) for k in keys}; time.sleep(6)
    rows = r.status(ns[0])['members']; voters = [m['name'] for m in rows if m['voter']]
    moved = ns if control else [x for x in ns if x.name not in voters[:len(voters) // 2 + 1]]; log('voters', voters, 'moved', [x.name for x in moved])
    each(Node.kill, ns)
    for x in moved: x.setting('machine', 'another-' + x.name)
    r.start([x for x in ns if not x.up], secs=15); r.admin('status', at=ns[0])
    code, said = r.admin('recover', '--moved', '--yes', at=ns[0]); each(Node.ready, ns); r.well(); d.fill(times=1); bad = d.check()
    changed = [k for k in keys if ns[0]('Dur.head', k).split('-')[0] != before[k].split('-')[0]]; log(len(changed), 'of', len(keys), 'topics have a new epoch')
    for k in changed[:2]: log('a subscriber that resumes after', before[k], 'gets', ns[0]('Dur.replay', k, before[k], '-'))
    return bool(changed or bad) or 'LOST' in said
