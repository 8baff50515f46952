from rig.data import *
from rig.operations import *
from disks.damage import E
from disks.room import brief
FINDS = ['slow-backup']
def restored(r, d, ns):
    each(Node.kill, ns); r.restore(ns, 'second'); log('ready', r.start(ns, secs=90)); time.sleep(5); log(brief(r, ns[0])); assert r.settle(); time.sleep(5); bad = d.check(); log(brief(r)); return any(k.startswith('LOST') for k in bad)
def slow_backup(r, control):
    """Each node in turn is stopped, copied and started, and nothing is written meanwhile. A copy takes longer than repair-after-s. In the control it does not."""
    r.env = {'TROUPE_NODE_SHARDS': E('SHARDS', '64'), 'TROUPE_NODE_REPAIR_AFTER_S': '60' if control else '10'}; ns = r.found(int(E('N', 6))); assert r.well()
    d = Data(r, keys=120, kinds=['Ops.add', 'Dur.save', 'Dur.post']); d.fill(times=2); time.sleep(6)
    for x in ns:
        assert r.well(quiet=x is ns[0]); log('copying', x.name, 'while the homes of k0, k2 are', [x('Ops.homes', k) for k in ('k0', 'k2')]); x.term(); x.backup()
        if x is not ns[-1]: time.sleep(1 if control else 18); assert r.start([x]); time.sleep(3)
    log('before the restore:'); assert not any(k.startswith('LOST') for k in d.check(3)); return restored(r, d, ns)
def backup_after_add(r, control):
    """Nodes are added. Once `status` allows a backup, snapshots are taken GAP seconds apart, the new nodes first. The control waits a minute before that `status`."""
    r.env = {'TROUPE_NODE_SHARDS': E('SHARDS', '64')}; r.options = ['-Dunexported=true']; old = r.found(int(E('N', 3))); assert r.well()
    d = Data(r, keys=120, kinds=['Ops.add', 'Dur.save', 'Dur.post']); d.fill(times=2); time.sleep(6); new = [r.add() for _ in range(3)]; assert r.start(new); seen = []
    def look():
        while seen is not None and old[0].up:
            s = r.status(old[0]); now = s.get('view'), [m['homes'] for m in s.get('members', [])], not s['problems'] and not any(m['vitals']['handingOver'] for m in s['members'])
            if now not in seen[-1:]: seen.append(now); log('view, homes, fit for a backup:', *now)
            time.sleep(.1)
    threading.Thread(target=look, daemon=True).start()
    if control: time.sleep(60)
    assert r.well(quiet=True)
    for x in new + old: x.snapshot(); log('snapshot of', x.name); time.sleep(float(E('GAP', 3)))
    return restored(r, d, old + new)
