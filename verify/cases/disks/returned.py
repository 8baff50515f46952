"""A disk that was given up comes back before its loss is accepted."""
from rig.store import *
FINDS = ['given-up-disk-returns']
def given_up_disk_returns(r, control):
    """Two nodes lose their disks while a third is down. That is declared down, and then started on its disk. In the control it is only started."""
    ns = n1, n2, n3, n4, n5 = r.up(5); ids = [f'c{i}' for i in range(40)]; sent = {c: [next(r.ids) for _ in range(4)] for c in ids}
    each(lambda c: (r.read('cell', c, 7) == 7 or 1 / 0, [r.must('post', c, v, size=3000) for v in sent[c]]), ids); time.sleep(5)
    gone = [n2, n3]; each(Node.kill, [n1, *gone]); each(Node.wipe, gone); r.start(gone, secs=15); log(r.said(n4))
    if not control:
        for _ in range(8):
            said = r.troupe('status', at=n4)[1]
            if 'SAVED STATE' in said: break
            log(r.admin('down', '--yes', 'n1', at=n4)[1][-200:], r.troupe('confirm', '--yes', 'n2', 'n3', at=n4)[1][-200:]); time.sleep(5)
        else: raise RuntimeError(said)
    r.start([n1], secs=40); time.sleep(3); log(r.said(n4)); recover(r, n4, ns); r.troupe('accept-loss', at=n4); time.sleep(3)
    saves = collections.Counter(each(lambda c: r.read('cell', c, 0, at=n4), ids)); lost = [v for c in ids for page in [r.read('history', c, at=n4)] for v in sent[c] if v not in posts(page)]
    log('saved values:', dict(saves), 'and', len(lost), 'posts are gone'); assert None not in saves; return saves[7] < len(ids) or bool(lost)
