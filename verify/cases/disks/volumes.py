from rig.store import *
FINDS = ['short-volumes']
def short_volumes(r, control):
    """One volume is a byte short on each of three disks, and all nodes restart. In the control that is so on two."""
    ns = r.up(5); topics = [f't{i}' for i in range(60)]; sent = sealed_history(r, topics, 10, 2000); each(Node.term, ns)
    for i, x in enumerate(ns[:2 if control else 3]):
        f = sorted(glob.glob(x.data + '/logs/volume-*'))[i]; log(x.name, os.path.basename(f), 'loses its last byte of', os.path.getsize(f)); os.truncate(f, os.path.getsize(f) - 1)
    assert r.start(ns); time.sleep(15); log('set aside on', [x.name for x in ns if glob.glob(x.data + '/*damaged*')]); said = r.said(); log(said)
    recover(r, ns[3], ns); pages = dict(zip(topics, each(lambda t: r.read('history', t), topics, 30))); assert all(pages.values()), r.last_error
    lost = [v for t in topics for v in sent[t] if v not in posts(pages[t])]
    whole = b''.join(open(f, 'rb').read() for x in ns for f in glob.glob(x.data + '/*damaged*/volume-*') + glob.glob(x.data + '/*damaged*/journal-*'))
    log(len(lost), 'of', 10 * len(topics), 'posts are gone, of which', sum(f'TEXT{v}END'.encode() in whole for v in lost), 'lie in the folders that were set aside'); return bool(lost)
