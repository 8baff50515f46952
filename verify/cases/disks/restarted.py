"""A home that has missed saves compares itself only with a seat that has missed them too."""
from rig.store import *
FINDS = ['saves-stay-narrow-after-a-restart']
def saves_stay_narrow_after_a_restart(r, control):
    """n2 is restarted. Later n2 and n3 are cut off for a few seconds, twice, while saves are confirmed. Long after they are back and all
    is well, zone a and n5 lose their disks. The control has no restart. CUTS=1 has one cut, and ZONE=b cuts off n2 and n5, and loses n3."""
    ns = n1, n2, n3, n4, n5 = r.up(5); ids = [f'c{i}' for i in range(200)]; other, lost = (n5, n3) if os.environ.get('ZONE') else (n3, n5); gone = [n1, n4, lost]
    def write(v): each(lambda c: r.read('cell', c, v, at=n1) == v or 1 / 0, ids)
    def cut_and_write(v): heal = r.cut([n2, other]); time.sleep(4); write(v); heal(); log(len(ids), f'saves are confirmed, and n2 and {other.name} are back')
    if not control: n2.term(); assert r.start([n2]) and r.well(90)
    for _ in range(int(os.environ.get('CUTS', 2)) - 1): cut_and_write(9); time.sleep(5); assert r.well(90, quiet=True)
    write(1); time.sleep(2); cut_and_write(2)
    time.sleep(int(os.environ.get('WAIT', 15))); assert r.well(90, quiet=True); each(Node.kill, gone); each(Node.wipe, gone); log(f'zone a and {lost.name} have lost their disks')
    r.start(gone, secs=12); time.sleep(3); recover(r, n2, gone)
    saves = collections.Counter(each(lambda c: r.read('cell', c, 0, at=n2), ids)); assert None not in saves
    log('saved values:', dict(saves)); return saves[2] < len(ids)
