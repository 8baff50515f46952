"""Volumes of the logs that are missing at a start."""
from rig.store import *
FINDS = ['silent-loss-after-a-restore', 'lost-is-called-expired']
def strip(folder): [os.remove(f) for f in glob.glob(folder + '/logs/volume-*')]
def missing(r, sent):
    pages = dict(zip(sent, each(lambda t: r.read('history', t, secs=15), sent, 30))); read = [t for t in sent if pages[t]]
    gone = [v for t in read for v in sent[t] if v not in posts(pages[t])]
    log(len(gone), 'posts are missing;', len(sent) - len(read), 'topics cannot be read;', sum(bool(pages[t]['lost']) for t in read), 'say lost;', sum(bool(pages[t]['expired']) for t in read), 'say expired'); return gone
def lost_is_called_expired(r, control):
    """The volumes with the oldest posts go missing on all three nodes. No post is near its age or size. In the control that is so on two."""
    ns = r.up(3); sent = sealed_history(r, [f't{i}' for i in range(6)], 10, 8000); each(Node.term, ns)
    for x in ns[:2 if control else 3]: strip(x.data)
    r.start(ns, secs=30); time.sleep(12); said = r.said(ns[0]); log(said)
    if 'troupe recover' in said: log(r.troupe('recover', '--yes', at=ns[0])); each(lambda x: x.ready(20), ns); time.sleep(8)
    pages = [r.read('history', t) for t in sent]; log({k: v for k, v in pages[0].items() if k != 'all'}, posts(pages[0]))
    return bool(missing(r, sent)) and any(p['expired'] and not p['lost'] for p in pages)
def silent_loss_after_a_restore(r, control):
    """A cluster was once restored from a sound backup. Later all volumes go missing. The control has no restore."""
    ns = r.up(3); sent = sealed_history(r, [f't{i}' for i in range(6)], 10, 8000); each(Node.term, ns)
    if control: assert r.start(ns)
    else: each(Node.backup, ns); r.restore(ns, 'second'); r.start(ns); log(r.troupe('recover', '--yes', at=ns[0])); each(lambda x: x.ready(20), ns)
    assert r.well(40, quiet=True) and not missing(r, sent); each(Node.term, ns)
    each(lambda x: x.backup('again'), ns)
    for attempt in range(1, 7):  # It is a race. Each attempt begins with the stopped cluster's folders as they were.
        for x in ns:
            if attempt > 1: x.put_back('again')
            strip(x.data)
        r.start(ns, secs=40); r.well(15); time.sleep(4); said = r.said(ns[0])
        if 'LOST' not in said:
            gone = missing(r, sent); time.sleep(3); said = r.said(); log('attempt', attempt, said)
            if gone and 'LOST' not in said: r.errors(); return True
        each(Node.kill, ns)
    return False
