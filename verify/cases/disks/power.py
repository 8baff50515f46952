import glob
from rig.data import *
from rig.operations import *
from rig.disks import Disked, sh
from operations.commands import small
Data.pause = .04
def power_cut(xs):
    for x in xs: x.up = False; x.p.send_signal(signal.SIGSTOP)
    each(Disked.cut, xs); each(Node.kill, xs); each(Disked.remount, xs)
def power(r, control):
    r.kind = Disked; r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Dpad=' + os.environ.get('PAD', '0')]; ns = r.found(int(os.environ.get('N', 5))); d = Data(r, keys=15); d.load(6); bad = False
    for i in range(10):
        time.sleep(random.uniform(3, 20)); power_cut(ns); log('cut', i)
        if i % 2:
            for x in ns: x.start()
            time.sleep(random.uniform(2, 6)); power_cut(ns); log('cut in start')
        assert r.start(ns); bad |= not r.well(30)
    d.stop(); d.unheard(); return bad | bool(d.check())
def dropped_pages(r, control):
    """Thin volumes run out of room, so the kernel fails syncs and marks their pages clean. They are mended, and later the power is cut."""
    r.kind = Disked; small(r); r.options = ['-Dpad=3000']; ns = r.found(3); d = Data(r, keys=12); d.delay = (2, 10); assert r.well(); d.load(6); bad = False
    for i, secs in enumerate([.05, .5, 3, .2, 8]):
        time.sleep(3); xs = ns if i != 3 else ns[:2]
        for x in xs: sh(f'mount -o remount,size=$(( $(df -k --output=used {x.back} | tail -1) + 200 ))k {x.back}')
        time.sleep(2 + secs)
        for x in xs: sh(f'mount -o remount,size=2g {x.back}')
        time.sleep(4); bad |= not r.well(30); time.sleep(2); power_cut(ns); log('cut', i); assert r.start(ns); bad |= not r.well(30)
    d.stop(); d.unheard(); return bad | bool(d.check())
def damage(r, control):
    small(r); r.options = ['-Dpad=3000']; ns = r.found(3); d = Data(r, keys=12); d.delay = (1, 2); assert r.well(); d.fill(times=15); x = ns[2]; x.term(); r.start([x]); bad = False
    for pattern, how in [(p, h) for p, hs in [('logs/volume-*', 'flip cut'), ('logs/*.sst', 'flip gone'), ('logs/*.log', 'flip'), ('logs/MANIFEST*', 'cut flip'), ('state/*.sst', 'flip'), ('state/*.log', 'zero'), ('membership/*', 'flip'), ('logs/IDENTITY', 'flip zero'), ('state/IDENTITY', 'flip zero'), ('logs/OPTIONS*', 'flip'), ('logs.*', 'flip'), ('format', 'flip')] for h in hs.split()]:
        d.fill(times=2); x.term()
        for f in glob.glob(x.data + '/*.damaged-*'): shutil.rmtree(f)
        if not glob.glob(f'{x.data}/{pattern}'): r.start([x]); x.term()
        fs = sorted(filter(os.path.isfile, glob.glob(f'{x.data}/{pattern}')), key=os.path.getsize); log('=====', pattern, how)
        for f in fs if pattern in ('membership/*', 'logs.*') else fs[-1:]:
            b = bytearray(open(f, 'rb').read()); m = len(b) // 2
            if how == 'flip': b[m] ^= 0x80
            if how == 'cut': b = b[:m]
            if how == 'zero': m = m // 4096 * 4096; b[m:m + 4096] = bytes(len(b[m:m + 4096]))
            os.remove(f) if how == 'gone' else open(f, 'wb').write(b)
        if not (r.start([x], secs=25) & r.well(20, at=ns[0]) and not d.check(15) and r.well(20)):
            bad = True; log('STUCK', sh(f"grep -E 'ERROR|Exception' {r.dir}/n3.log | tail -4")); x.kill(); x.wipe(); assert r.start([x]) and r.well()
    return bad
