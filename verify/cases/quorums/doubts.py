from rig.data import *
from rig.operations import *
FINDS = ['status-hides-doubt', 'down-hides-doubt']
def founded(r, n, durable):
    r.env = {'TROUPE_NODE_SHARDS': '32'}
    if not durable: r.classes[r.checkout] = r.compiled(r.checkout)[0], []
    ns = r.found(n); assert r.well(); d = Data(r, keys=20, kinds=['Ops.add']); d.fill(); time.sleep(3); return ns, d
def doubted(r, x): return [m['name'] for m in r.status(x)['members'] if m['vitals'] and m['vitals']['diskInDoubt']]
def status_hides_doubt(r, control):
    """All five crash, and one comes back empty (S414). `status` must list that as a problem. In the control the application has no durable kind."""
    ns, d = founded(r, 5, not control); each(Node.kill, ns); ns[4].wipe(); assert r.start(ns); time.sleep(15)
    assert any(k.startswith('not by') for k in d.check(3)); code, text = r.troupe('status', at=ns[0]); log('in doubt', doubted(r, ns[0]), 'status', code, text)
    return 'Agreed reads are not byAllHomes' not in text
def down_hides_doubt(r, control):
    """Two of seven die, and a third crashes and restarts. `down` of the two must warn of a loss. In the control the application has no durable kind."""
    ns, d = founded(r, 7, not control); voters = {m['name'] for m in r.status(ns[0])['members'] if m['voter']}; ns.sort(key=lambda x: x.name in voters)
    each(Node.kill, ns[:3]); time.sleep(4); ns[2].start(); ns[2].ready(15); time.sleep(3); names = doubted(r, ns[6]); log('in doubt', names); assert ns[2].name in names
    code, text = r.admin('down', '--yes', ns[0].name, ns[1].name, at=ns[6]); return 'SUCH WRITES MAY BE LOST' not in text
