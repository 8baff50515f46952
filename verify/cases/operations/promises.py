"""Each case returns whether a promise of the operator's commands is broken."""
import statistics
from rig.operations import *
from rig.data import Data
FINDS = ['million', 'unreadable', 'lost-disk', 'moved', 'restore']
OWN = os.path.dirname(os.path.abspath(__file__))

def crowd(r, n):
    sp.run([BIN + 'javac', '-proc:none', '-cp', lib(r.checkout), '-d', r.dir + '/crowd', HERE + '/Ops.java', OWN + '/Crowd.java'], check=True)
    r.classes[r.checkout] = r.dir + '/crowd', ['Crowd']; ns = r.found(n); assert r.well(); return ns

def million(r, control):
    """A million saved states are listed by a command with 24 MB of heap, over and over, beside 1,000 posts a second. Give it 8 cores."""
    r.jvm = ['-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:TieredStopAtLevel=4', '-XX:ActiveProcessorCount=3']; ns = crowd(r, 3); count = int(os.environ.get('COUNT', 1_000_000))
    assert each(lambda k: ns[k]('Crowd.fill', count * k // 3, count * (k + 1) // 3, timeout=400), range(3)) == ['ok'] * 3; log('filled')
    def listing():
        began = time.time()
        ids = sp.run(JVM + ['-Xmx24m', '-Dslf4j.internal.verbosity=ERROR', '-cp', lib(r.checkout), 'dev.troupe.node.command.Troupe', 'list', 'many', '-c', ns[0].file], capture_output=True, text=True, check=True).stdout.split()
        return len(ids) == len(set(ids)) == count, round(time.time() - began, 1)
    listing(); ns[0]('Crowd.post', 30); p99 = {False: [], True: []}; lists = []
    for is_listing in [False, True] * 4:
        with cf.ThreadPoolExecutor() as pool:
            posting = pool.submit(ns[0], 'Crowd.post', 10)
            while is_listing and not posting.done(): lists.append(listing())
        took = json.loads(posting.result()); p99[is_listing].append(took[1]); log('listing' if is_listing else 'calm   ', 'p50, p99, failed:', took)
    log('lists (whole, seconds):', lists)
    return not all(whole for whole, _ in lists) or statistics.median(p99[True]) > max(p99[False])

def unreadable(r, control):
    """A deploy changes the type of a field. The wallet is found and mended from the command line, with no further deploy."""
    small(r); ns = crowd(r, 3); assert ns[0]('Crowd.wallet', 'ada', '12.50') == 'ok'
    each(Node.term, ns); r.options = ['-Dnew=true']; assert r.start(ns); assert r.well()
    assert ns[1]('Crowd.wallet', 'ada', '-').startswith('ERROR')
    found = r.admin('list', 'wallet', '--unreadable')[1]; shown = json.loads(r.admin('saved', 'get', 'wallet/' + found, '--json')[1])
    json.dump({**shown['value'], 'cents': round(100 * float(shown['value']['cents']))}, open(r.dir + '/ada.json', 'w'))
    assert r.admin('saved', 'set', 'wallet/' + found, r.dir + '/ada.json', '--if', shown['digest'])[0] == 0
    time.sleep(1); return ns[1]('Crowd.wallet', 'ada', '-') != '1250' or not r.well(quiet=True)

def small(r): r.env = {'TROUPE_NODE_SHARDS': '48'}
def loaded(r, n):
    small(r); ns = r.found(n); d = Data(r, keys=8); assert r.well(); d.fill(); assert r.well(quiet=True); return ns, d
def advice(r, at):
    """Waits for the command that status gives."""
    for _ in range(40):
        time.sleep(2); text = r.troupe('status', at=at)[1]
        if found := re.search(r"'bin/troupe (recover[^']*)'", text): log(text); return found[1].split(), text
    raise AssertionError(text)

def lost_disk(r, control):
    """S414: all five are killed under load. One comes back empty, and another never."""
    ns, d = loaded(r, 5); d.load(2); time.sleep(3); each(Node.kill, ns); ns[3].wipe(); r.start(ns[:4], secs=15)
    assert r.admin(*advice(r, ns[0])[0], '--yes', at=ns[0])[0] == 0; each(Node.ready, ns[:4]); ok = r.well(); d.stop()
    return bool(d.check()) or not ok or not ns[0]('Ops.set', 'k0').startswith('[true')

def moved(r, control):
    """D610: all three are killed under load, and their disks come back on other machines."""
    ns, d = loaded(r, 3); d.load(2); time.sleep(3); each(Node.kill, ns); r.env['TROUPE_NODE_MACHINE'] = 'another'; r.start(ns, secs=10)
    code, said = r.admin(*advice(r, ns[0])[0], *['--moved'] * (not control), '--yes', at=ns[0]); each(Node.ready, ns); ok = r.well(quiet=True); d.stop()
    return bool(d.check()) or code != 0 or 'LOST' in said or not ok

def restore(r, control):
    """Five snapshots of different ages are restored by the guide."""
    ns, d = loaded(r, 5)
    for x in ns: x.snapshot(); ns[0]('Dur.post', 'later', x.i); time.sleep(1.5)
    each(Node.kill, ns); r.restore(ns, 'restored'); r.start(ns, secs=25); words, text = advice(r, ns[0])
    code, said = r.admin(*words, '--yes', at=ns[0]); each(Node.ready, ns)
    return code != 0 or 'LOST' in text + said or not r.well(quiet=True) or bool(d.check())
