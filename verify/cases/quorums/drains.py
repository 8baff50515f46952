"""Each case returns whether the bug shows. Those not in FINDS are probes. `upgrade` needs OLD, a built checkout of 3cbd999b."""
import glob, signal, threading, time
from rig.operations import *
from rig.data import *
FINDS = ['failed-drain', 'false-loss-after-down', 'drain-beside-two-deaths']
def small(r, repair=15): r.env = {'TROUPE_NODE_SHARDS': '48', 'TROUPE_NODE_REPAIR_AFTER_S': str(repair)}
def members(r, n, secs=90):
    end = time.time() + secs
    while len(re.findall(r'(?m)^n\d+ ', t := r.troupe('status', at=r.live()[0])[1])) != n: assert time.time() < end, t; time.sleep(3)

def failed_drain(r, control):
    """Four are left of five. One dies while another is being drained, so the drain fails. The control orders no drain."""
    small(r); r.options = ['-Dunexported=true']; ns = r.found(5); d = Data(r, keys=12, kinds=['Dur.post']); assert r.well(); d.fill(); assert r.well(quiet=True)
    ns[3].kill(); members(r, 4); assert r.well(quiet=True)
    said = []; t = threading.Thread(target=lambda: control or said.append(r.admin('drain', 'n5', at=ns[4]))); t.start()
    while not control and 'n5' not in ns[0]('Ops.leaving'): assert t.is_alive(); time.sleep(.005)
    ns[2].kill(); t.join(); assert control or said[0][0] != 0, 'the drain was too fast'
    members(r, 3); r.well(); r.admin('status'); log(ns[0]('Ops.groups')[:170])
    ns[4].up = False; ns[4].p.send_signal(signal.SIGSTOP); time.sleep(6); d.fill(times=1)
    each(Node.kill, ns[:2]); ns[4].p.send_signal(signal.SIGCONT); ns[4].up = True
    for x in ns[:2]:
        for f in glob.glob(x.data + '/logs*'): shutil.rmtree(f) if os.path.isdir(f) else os.remove(f)
    assert r.start(ns[:2]); r.well(20, at=ns[4])
    return any(k.startswith('LOST') for k in d.check())

def false_loss_after_down(r, control):
    """n5 dies and is given up with `down`. Once all is well, two disks are replaced. In the control n5 is removed by itself."""
    small(r); r.options = ['-Dunexported=true']; ns = r.found(5); d = Data(r, keys=12, kinds=['Dur.post', 'Dur.save']); assert r.well(); d.fill()
    ns[4].kill(); time.sleep(4)
    if not control: assert r.admin('down', '--yes', 'n5')[0] == 0
    members(r, 4); assert r.well(quiet=True); d.fill(); time.sleep(10); assert r.well(quiet=True)
    table = r.admin('status')[1]; role = lambda x: re.search(rf'(?m)^{x.name} .*', table)[0]
    lost = [next(x for x in ns[:4] if ' yes ' in role(x)), next(x for x in ns[:4] if ' no ' in role(x))]
    each(Node.kill, lost)
    for x in lost: x.wipe()
    assert r.start(lost); r.well(30); text = r.admin('status')[1]; bad = d.check()
    got = each(lambda k: r.live()[0]('Dur.resume', k, min((o['r'][3:] for o in d.ops['Dur.post', k].values() if o['ok']))), [f'k{i}' for i in range(12)]); log('resumed:', got)
    return bool(bad) or 'LOST' in text or any('Gap' in g for g in got)

def upgrade(r, control):
    old = os.environ['OLD']; small(r, 40); ns = r.found(5, old); d = Data(r, keys=8); d.delay = (2, 60); assert r.well(checkout=old); d.fill(); d.load(3)
    log('== one new node among old ones, and back'); ns[0].term(); log('joined', r.start(ns[:1], secs=12)); log(open(r.dir + '/n1.log').read()[-1500:]); ns[0].kill(); assert r.start(ns[:1], old); assert r.well(checkout=old)
    log('== crash of all; four new start, and go back'); each(Node.kill, ns); log('joined', r.start(ns[:4], secs=20)); r.admin('status', at=ns[0]); each(Node.kill, ns[:4]); assert r.start(ns, old); assert r.well(checkout=old)
    log('== crash of all; four new start, down'); each(Node.kill, ns); r.start(ns[:4], secs=8); r.admin('down', '--yes', 'n5', at=ns[0]); assert all(each(Node.ready, ns[:4])); r.well(); d.stop(); bad = bool(d.check()) | bool(d.unheard())
    log(ns[0]('Ops.groups')); log('== n5 returns with its old folder'); d.load(3); r.start(ns[4:]); r.well(); d.stop(); log(ns[0]('Ops.groups')); return bad | bool(d.check()) | bool(d.unheard())

def full_disk_after_power_cut(r, control):
    """All five crash and start again. n5's disk is full. In the control it has room."""
    small(r, 60); r.options = ['-Dunexported=true']; ns = r.found(int(os.environ.get('N', 5))); x = ns[4]; d = Data(r, keys=8, kinds=['Dur.post', 'Ops.put']); assert r.well()
    table = r.troupe('status', at=ns[0])[1]; x = next((n for n in ns if not re.search(rf'(?m)^{n.name} .* yes ', table)), x); rest = [n for n in ns if n is not x]
    x.term(); x.backup(); sp.run(['mount', '-t', 'tmpfs', '-o', 'size=400m,mode=700', 'none', x.data], check=True); sp.run(['cp', '-a', f'{r.dir}/b/{x.name}/.', x.data], check=True)
    assert r.start([x]) and r.well(); d.fill(); assert r.well(quiet=True); each(Node.kill, ns)
    if not control: sp.run(['dd', 'if=/dev/zero', f'of={x.data}/ballast', 'bs=1M'], capture_output=True)
    for n in ns: n.start()
    back = all(each(lambda n: n.ready(75), rest)); log('full:', x.name, 'others back:', back); r.admin('status', at=rest[0])
    if back: return bool(d.check())
    for n in ns: log(n.name, 'log:', *open(f'{r.dir}/{n.name}.log').readlines()[-3:])
    r.admin('down', '--yes', x.name, at=rest[0]); log('back after down:', all(each(lambda n: n.ready(20), rest))); return True

def drain_beside_two_deaths(r, control):
    """Two of five die just after a drain of a third was granted. In the control they die just before it is ordered."""
    small(r); r.options = ['-Dunexported=true']; ns = r.found(5); d = Data(r, keys=12, kinds=['Dur.post']); assert r.well(); d.fill(); assert r.well(quiet=True)
    if control: each(Node.kill, ns[2:4])
    t = threading.Thread(target=lambda: r.admin('drain', 'n5', at=ns[4]), daemon=True); t.start()
    while not control and 'n5' not in ns[0]('Ops.leaving'): assert t.is_alive(); time.sleep(.005)
    time.sleep(.2); each(Node.kill, ns[2:4]); t.join(75); hangs = t.is_alive(); log('the drain hangs:', hangs); r.admin('status')
    if hangs: r.admin('down', '--yes', 'n3', 'n4'); t.join(40); log('after down it hangs:', t.is_alive()); r.well(30); d.check()
    return hangs

def third_copy(r, control):
    """Of three nodes, n3 stalls again and again under load. When all is well, the logs of the other two are deleted."""
    small(r, 60); ns = r.found(3); d = Data(r, keys=150, kinds=['Dur.post', 'Dur.note']); assert r.well(); bad = False
    for pauses in [.3, .7, 1.2, .5], [2, 5]:
        d.load(8, f'p{len(pauses)}')
        for p in pauses: ns[2].up = False; time.sleep(1); ns[2].p.send_signal(signal.SIGSTOP); time.sleep(p); ns[2].p.send_signal(signal.SIGCONT)
        ns[2].up = True; assert r.well(quiet=True); t = time.time() - 3; each(Node.kill, ns[:2]); d.stop(); d.forget_after(t)
        for x in ns[:2]:
            for f in glob.glob(x.data + '/logs*'): shutil.rmtree(f) if os.path.isdir(f) else os.remove(f)
        assert r.start(ns[:2]); r.settle(); bad |= bool(d.check())
    return bad

def dwindle(r, control):
    """Under load five fall to two with power cuts in between, and grow again."""
    small(r, 10); ns = r.found(5); d = Data(r, keys=8); d.delay = (2, 10); assert r.well(); d.fill(); d.load(3); ok = True
    def cut(): live = r.live(); each(Node.kill, live); back = r.start(live, secs=40); return r.well(40, at=live[0]) and back
    ns[4].kill()
    while 'dismissesLast=true' not in (g := ns[0]('Ops.groups')) and 'n5' in g: time.sleep(.01)
    ns[3].kill(); log(g); members(r, 3); ok &= r.well(); ok &= cut()
    ns[2].kill(); time.sleep(14); ok &= r.start([r.add()]); ok &= r.settle(); log(ns[0]('Ops.groups')); ok &= cut()
    ok &= r.start(ns[3:]); ok &= r.well(); d.stop(); log(ns[0]('Ops.groups')); return bool(d.check()) | bool(d.unheard()) or not ok

def zone(r, control):
    """N460: of nine, n9 dies, and during its repair the rest of its zone."""
    small(r, 15); ns = r.found(9); d = Data(r, keys=8); d.delay = (2, 10); assert r.well(); d.fill(); assert r.well(quiet=True); d.load(2); ns[8].kill(); end = time.time() + 40
    while ns[0]('Ops.sixes') == '0': assert time.time() < end; time.sleep(.003)
    each(Node.kill, [ns[2], ns[5]]); time.sleep(5); log('groups of six:', ns[0]('Ops.sixes')); members(r, 6); r.admin('status'); ok = r.settle(); d.stop(); return bool(d.check()) | bool(d.unheard()) or not ok

def restart_advice(r, control):
    """Three are left of five, and `status` allows a restart. The control has three nodes left of four."""
    small(r, 10); r.options = ['-Dunexported=true']; ns = r.found(4 if control else 5); d = Data(r, keys=12, kinds=['Dur.post']); assert r.well(); d.fill()
    each(Node.kill, ns[3:]); end = time.time() + 90
    while (said := r.troupe('status', at=ns[0]))[0]: assert time.time() < end
    log(said[1]); ns[2].term(); done = sum(each(lambda i: d.write('Dur.post', f'k{i}'), range(12))); log('accepted', done, 'of 12')
    return 'Any one node may be restarted' in said[1] and done == 0

def late_non_voter(r, control):
    small(r, 10); ns = r.found(7); d = Data(r, keys=8); d.delay = (2, 10); assert r.well(); d.fill(); d.load(2); table = r.troupe('status', at=ns[0])[1]
    rest = [n for n in ns if re.search(rf'(?m)^{n.name} .* yes ', table)]; each(Node.kill, ns); r.start(rest, secs=25); time.sleep(25); text = r.admin('status', at=rest[0])[1]
    r.admin('down', '--yes', *re.search(r"bin/troupe (?:down|recover) ([^']*)'", text)[1].split(), at=rest[0]); each(Node.ready, rest); ok = r.well(); d.stop(); return bool(d.check()) | bool(d.unheard()) or not ok
