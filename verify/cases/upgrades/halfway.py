from rig.data import *
from rig.operations import *
from disks.damage import E, warnings
from disks.room import brief
def half_upgrade(r, control):
    """An upgrade from OLD_CHECKOUT that stops half way, in the manner HOW."""
    old, how = E('OLD_CHECKOUT'), E('HOW'); r.env = {'TROUPE_NODE_SHARDS': '32', 'TROUPE_NODE_REPAIR_AFTER_S': '15'}; r.options = ['-Dnoise=700']
    ns = r.found(int(E('N', 5)), old); d = Data(r, keys=8); assert r.well(checkout=old); r.compiled(r.checkout); d.fill('idle', 5)
    def marked(): return [x for x in ns if open(x.data + '/format', 'rb').read().endswith(b'8')]
    def finish():
        ok = r.start(ns); log('ready', ok, brief(r, ns[0])); ok = ok and r.well()
        bad = not ok or bool(d.check()); d.fill('idle'); bad |= bool(d.check()) | bool(d.unheard()); warnings(r); return bad
    if how == 'roll':
        for x in ns[:2]: x.term(); x.start(); d.fill('idle')
        time.sleep(25); d.fill('idle', 3); log(r.troupe('status', at=ns[4], checkout=old)[1])
        for x in ns[2:]: log(x.term()); x.start(); time.sleep(12); log('format 8:', [x.name for x in marked()], brief(r, x))
        each(Node.ready, ns); r.well(); bad = bool(d.check()); each(Node.term, ns); return finish() or bad
    d.load(4, 'idle'); time.sleep(3); each(Node.term, ns); d.stop()
    if how == 'back':
        r.start(ns[:-1], secs=20); log('format 8:', [x.name for x in marked()], brief(r, ns[0])); each(Node.term, ns[:-1])
        assert r.start(ns, old); r.well(checkout=old); bad = bool(d.check()); d.fill('idle'); each(Node.term, ns)
        for _ in range(2):
            for x in ns: x.start()
            while not marked(): time.sleep(.005)
            time.sleep(_ * 9); each(Node.kill, ns); log('killed at format 8:', [x.name for x in marked()])
        return finish() or bad
