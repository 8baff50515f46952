from rig.data import *
from rig.operations import *
from upgrades.chat import E, OLD, warnings
def quick(r, secs=120):
    end = time.time() + secs; seen = None
    while time.time() < end:
        p = r.status(r.live()[0]).get('problems'); k = re.sub(r'\d+', '', str(p))
        if k != seen: seen = k; log('  problems', str(p)[:400])
        if not p: return True
        time.sleep(.2)
def sizes(r): log('MB', {x.name: sp.getoutput(f'du -sm {x.data}/logs').split()[0] for x in r.live()}, [re.findall(r'(?m)^troupe_(logs_\w+)\S* (\S+)', r.get(x, '/metrics')) for x in r.live()])
def big_history(r, control):
    r.env = {'TROUPE_NODE_SHARDS': '24'}; r.options = ['-Dpad=40000', '-Dunexported=true']
    if E('DISK_MB'): r.env['TROUPE_NODE_LOG_DISK_MB'] = E('DISK_MB')
    ns = r.found(5); d = Data(r, keys=12, kinds=['Dur.post', 'Dur.book']); assert r.well(); d.fill(times=150); sizes(r); quick(r, 3)
    def settled(secs=100):
        end = time.time() + secs
        while [p for p in r.status(r.live()[0])['problems'] if 'no room' not in p] and time.time() < end: time.sleep(.2)
        log(r.status(r.live()[0])['problems']); sizes(r)
    for xs in ns[:2], ns[2:4], ns[4:]:
        each(Node.kill, xs); each(Node.wipe, xs); assert r.start(xs); settled()
    d.check()
    def drain(n):
        if r.admin('drain', n.name, at=n)[0] == 0: n.up = False; n.p.wait(100)
    each(drain, ns[3:]); settled(); ns[0].kill(); ns[0].wipe(); r.start(ns[:1]); settled(); d.check(); r.well(1)
    r.start(ns[3:] + [r.add()]); settled(); time.sleep(20); sizes(r); d.fill(); d.check(); r.well(1); warnings(r)
def half_upgrade(r, control):
    r.env = {'TROUPE_NODE_SHARDS': '48'}
    ns = r.found(3, OLD()); d = Data(r, keys=8); assert r.well(); r.compiled(r.checkout); d.fill(times=3)
    ns[2].term(); r.start(ns[2:], secs=12); log(r.troupe('status', at=ns[2])); log(r.troupe('status', at=ns[0])); log(r.troupe('down', 'n1', 'n2', at=ns[2])); log(ns[2].term()); assert r.start(ns[2:], OLD()) and r.well(); d.check()
    each(Node.kill, ns); r.start(ns[:2], secs=15); each(Node.term, ns[:2]); assert r.start(ns, OLD()) and r.well(); d.check(); warnings(r)
