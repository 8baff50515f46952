"""Commands that left something out, or reported the wrong thing."""
import glob, socket, struct
from rig import BIN, beside
from rig.data import *
from rig.operations import *
FINDS = ['export-after-restore-skips', 'list-omits-saved', 'list-while-waiting', 'clear-is-sent-twice', 'never-well-after-a-return', 'zone-not-spread']
def own_app(r, name):
    out = r.dir + '/classes'; r.classes[r.checkout] = out, [name]
    sp.run([BIN + 'javac', '-proc:none', '-cp', lib(r.checkout), '-d', out, HERE + '/Ops.java', *beside(__file__, name + '.java')], check=True)
def export_after_restore_skips(r, control):
    """An archive is filled again from the last position that it has, after a restore. The control only restarts."""
    r.env = {'TROUPE_NODE_SHARDS': '32'}; ns = r.found(3); assert r.well(); n = itertools.count(1)
    def post(count):
        done = {v: ns[0]('Dur.post', 'k', v) for v in itertools.islice(n, count)}; assert all(a.startswith('ok') for a in done.values()), done; return {v: a[3:] for v, a in done.items()}
    assert any(ns[0]('Dur.post', 'warm', 0).startswith('ok') for _ in range(5)); post(10); time.sleep(3); assert r.well(quiet=True)
    for x in ns: x.snapshot()
    last = list(post(20).values())[-1]; time.sleep(2); each(Node.term, ns)
    if not control: r.restore(ns, 'second')
    assert r.start(ns); r.admin('recover', '--yes'); later = post(25); time.sleep(3); r.events.clear()
    code, _ = r.admin('export', 'news/k', '--after', last); time.sleep(1); missing = [v for v in later if f'exported {v}' not in r.events]
    log(f'25 messages follow {last}, from {list(later.values())[0]} on, and {len(missing)} were not exported'); return code == 0 and bool(missing)
def list_omits_saved(r, control):
    """A kind with saved state is made durable, by the manual. In the control it is durable from the start."""
    own_app(r, 'Accounts'); r.env = {'TROUPE_NODE_SHARDS': '32'}; r.options = ['-Ddurable=true'] if control else []; ns = r.found(3); assert r.well(); ids = [f'a{i}' for i in range(30)]
    for i in ids: assert any(ns[0]('Accounts.add', i, 5).startswith('ok') for _ in range(3))
    def listed(): code, text = r.troupe('list', 'account', at=ns[0]); assert code == 0, text; return text.split()
    assert sorted(listed()) == sorted(ids); time.sleep(8); each(Node.term, ns); r.options = ['-Ddurable=true']; assert r.start(ns) and r.well(); time.sleep(5)
    found = listed(); log('list has', len(found), 'of 30'); r.admin('saved', 'get', 'account/a7'); log('the entity says', ns[0]('Accounts.add', 'a7', 0)); return len(found) < 30
def list_while_waiting(r, control):
    """All three nodes are killed, and only two start again, so the cluster waits. `list` and `export` are run. In the control all three start."""
    r.env = {'TROUPE_NODE_SHARDS': '16'}; ns = r.found(3); assert r.well(); d = Data(r, keys=20, kinds=['Dur.save', 'Dur.post']); d.fill(times=1)
    def ask(): return [r.admin(*words, at=ns[0]) for words in (['list', 'wallet'], ['export', 'news'])]
    def is_whole(listed, exported): return len(listed[1].split()) == 20 and 'Exported 20 messages' in exported[1]
    assert is_whole(*ask()); each(Node.kill, ns); r.start(ns if control else ns[:2], secs=60 if control else 8); listed, exported = ask()
    if not control: ns[2].start(); assert all(each(Node.ready, ns)) and r.well() and is_whole(*ask())
    return 0 in (listed[0], exported[0]) and not is_whole(listed, exported)
def proxy(port, resets):
    """Passes requests to the admin port. It resets the first `resets` connections in place of passing their answers on."""
    server = socket.create_server(('127.0.0.1', 0)); seen = []
    def serve():
        while True:
            client = server.accept()[0]; request = b''
            while b'\r\n\r\n' not in request: request += client.recv(65536)
            seen.append(request.split(b'\r\n')[0].decode())
            with client, socket.create_connection(('127.0.0.1', port)) as node:
                node.sendall(request); time.sleep(3); answer = node.recv(1 << 20)
                if len(seen) <= resets: client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
                else: client.sendall(answer)
    threading.Thread(target=serve, daemon=True).start(); return f'http://127.0.0.1:{server.getsockname()[1]}', seen
def clear_is_sent_twice(r, control):
    """`saved clear` goes through a proxy that resets one connection before the answer, once with --if and once without. The control has no reset."""
    r.env = {'TROUPE_NODE_SHARDS': '16'}; x = r.found(3)[0]; assert r.well(); port = int(re.search(r':(\d+)/?\s*$', open(x.data + '/admin-url').read().splitlines()[0])[1]); wrong = []
    for user in 'ada', 'bob':
        assert x('Dur.save', user, 7) == 'ok'; digest = re.search(r'digest is (\w+)', r.admin('saved', 'get', 'wallet/' + user)[1])[1]; url, seen = proxy(port, 0 if control else 1)
        code, said = r.admin('saved', 'clear', 'wallet/' + user, '--url', url, *['--if', digest] * (user == 'bob')); state = x('Dur.saves', user); log('the node got', seen, 'and the wallet is', state)
        wrong.append('Nothing was saved before' in said or 'is left as it is' in said and '7' not in state)
    return any(wrong)
def never_well_after_a_return(r, control):
    """One of five nodes is away until it is removed, and starts again. Its stale folder is deleted, as the manual says. In the control it is back at once."""
    r.env = {'TROUPE_NODE_SHARDS': '16', 'TROUPE_NODE_REPAIR_AFTER_S': '15'}; ns = r.found(5); assert r.well(); d = Data(r, keys=10, kinds=['Ops.add']); d.fill(); x = ns[4]; x.term()
    while not control and (len((s := r.status(ns[0]))['members']) == 5 or s['warnings']): time.sleep(1)
    assert r.start([x]) and r.well(); stale = glob.glob(x.data + '/*.stale-*'); log('deleting', [os.path.basename(f) for f in stale]); each(shutil.rmtree, stale)
    return not r.well(45, quiet=True)
def crowded(r, x, keys):
    """How many of these wallets have three replicas in one zone, going by `whereis`."""
    zone = {m['name']: m['zone'] for m in r.status(x)['members']}
    groups = [json.loads(r.get(x, f'/api/whereis?name=wallet/{k}'))['replicaGroup'] for k in keys]
    return dict(collections.Counter(z for g in groups for z, n in collections.Counter(zone.get(it) for it in g[:5]).items() if n >= 3))
def zone_not_spread(r, control):
    """Six nodes are in two zones, and one of a third zone is added. Once `status --wait` exits with 0, a zone is lost. The control waits until no more views come."""
    r.env = {'TROUPE_NODE_SHARDS': '64'}; r.options = ['-Dunexported=true']; r.plan = lambda i: f'n{i}=127.0.0.1:{7400 + i}/{"aaabbbc"[i - 1]}'
    ns = r.found(6); assert r.well(); d = Data(r, keys=60, kinds=['Dur.save']); d.fill(times=1); keys = [f'k{i}' for i in range(60)]; x = ns[3]; new = r.add(); assert r.start([new])
    while control and crowded(r, x, keys): time.sleep(5)
    if control: time.sleep(10)
    code, said = r.admin('status', '--wait', '600', at=x); assert code == 0 and 'All is well' in said and re.search(r'n7 +up', said)
    for n in ns[:3]: n.p.kill()
    each(Node.kill, ns[:3]); log('zone a is lost'); time.sleep(20)
    stuck = sum(not it.startswith('[') for it in each(lambda k: x('Dur.saves', k), keys, 60)); log(stuck, 'of 60 wallets do not answer'); said = r.admin('status', at=x)[1]
    return stuck > 0 and 'no majority' in said
