from rig.data import *
from rig.operations import *
from retention.epochs import sure
FINDS = ['twin', 'late-down', 'missed-drain']
def five(r, n=5, repair=10):
    assert r.troupe('init', r.dir + '/c', *map(r.plan, range(1, n + 1)))[0] == 0
    r.nodes = [r.kind(r, i) for i in range(1, n + 1)]
    for x in r.nodes: x.setting('repair-after-s', repair)
    assert r.start(r.nodes); return list(r.nodes)
def aged(r, x, age):
    if x.up: x.term()
    r.options = ['-Dunexported=true', f'-Dage={age}']; assert r.start([x])
def left(r, n=10): return sum(len(json.loads(sure(r, 'Dur.posts', f't{i}'))[0]) for i in range(n))
def watch(r, secs):
    end = time.time() + secs
    while (n := left(r)) and time.time() < end: time.sleep(3)
    log('posts left:', n); return n
def said(r, text): log(sp.run(f'grep -h "{text}" {r.dir}/n*.log | head -3', shell=True, capture_output=True, text=True).stdout)
def begin_long(r, repair):
    r.options = ['-Dunexported=true', '-Dage=10']; ns = five(r, repair=repair); r.well(); aged(r, ns[4], 86400); r.well()
    assert ns[0]('Dur.many', 't', 10) == '10'; return ns
def late_down(r, control):
    """The manual's remedies for a removed node's limit. The control runs `down` before the removal."""
    ns = begin_long(r, 15); ns[4].kill(); time.sleep(3 if control else 30)
    if not control: r.well(); r.admin('drain', 'n5')
    r.admin('down', '--yes', 'n5'); r.well(); said(r, 'removed while'); return watch(r, 75)
def missed_drain(r, control):
    """n4 is stopped while n5 is drained. The control restarts n4 afterwards."""
    ns = begin_long(r, 15)
    if control: r.admin('drain', 'n5')
    ns[3].term()
    if not control: r.admin('drain', 'n5')
    ns[4].p.wait(100); ns[4].up = False; aged(r, ns[3], 10); r.well(); said(r, 'removed while'); return watch(r, 75)
def twin(r, control):
    """n4 and n5 ask for a day. n5 is removed for its silence, and then n4 is drained. The control drains n4 first."""
    ns = begin_long(r, 25); aged(r, ns[3], 86400); r.well()
    def drain(): assert r.admin('drain', 'n4')[0] == 0; ns[3].up = False
    if control: drain()
    ns[4].kill(); time.sleep(28); assert r.well() and left(r) == 10
    if not control: drain()
    said(r, 'removed while'); return watch(r, 30) < 10
