from rig.data import *
from rig.operations import *
from retention.limits import five
DK = ['Dur.book', 'Dur.post', 'Dur.save']
def st(r): log(*r.troupe('status', at=r.live()[0]))
def two_deaths(r, control):
    r.options = ['-Dunexported=true']; ns = five(r); d = Data(r, 30, DK); r.well(); d.fill(); d.load(3)
    t = threading.Thread(target=lambda: r.admin('drain', 'n5', at=ns[0])); t.start()
    while t.is_alive() and 'leaving' not in str([v for v in json.dumps(r.status(ns[0])).lower().replace('"leaving": false', '').replace('"leaving": []', '').split()]): time.sleep(.02)
    ns[2].kill(); ns[3].kill(); log('killed'); t.join(); st(r); log('n5', ns[4].p.poll(), ns[4]('Ops.ready', 5))
    r.start(ns[2:4]); r.well(); st(r); d.stop(); bad = d.check()
    d.load(3)
    for x in ns[3:]:
        if x.up: x.kill(); time.sleep(2); r.admin('down', '--yes', x.name); r.well(12)
    d.stop(); time.sleep(3)
    x = r.add(); r.start([x]); r.well(); r.admin('drain', x.name); x.up = False; r.well(); ns[2].kill(); time.sleep(4)
    log('posts on two', sum(each(lambda i: d.write('Dur.post', f'k{i}'), range(20))))
    r.start([ns[2]]); r.well(); return d.check() or bad
def dies(r, control):
    """n5 dies in its drain, with posts that only n3, n4 and n5 took. Later n3 and n4 lose their disks. The control uses `down` and no drain."""
    r.options = ['-Dunexported=true']; ns = five(r, repair=20); d = Data(r, 30, DK); r.well(); d.fill()
    ns[0].kill(); ns[1].kill(); time.sleep(4); d.fill(times=1)
    if control: ns[4].kill()
    r.start(ns[:2])
    if control: r.admin('down', '--yes', 'n5')
    else:
        r.well(); t = threading.Thread(target=lambda: r.admin('drain', 'n5', at=ns[0])); t.start()
        while t.is_alive() and 'leaving' not in json.dumps(r.status(ns[0])).lower().replace('"leaving": false', '').replace('"leaving": []', ''): time.sleep(.02)
        ns[4].kill(); t.join()
    r.well(); st(r)
    ns[2].kill(); ns[3].kill(); time.sleep(4); two = sum(each(lambda i: d.write('Dur.post', f'k{i}'), range(16))); log('posts on two disks', two)
    for x in ns[2:4]: x.wipe()
    r.start(ns[2:4], secs=40); r.well(30); st(r); return d.check() or two
