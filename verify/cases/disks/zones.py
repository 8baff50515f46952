"""Writes from a pause or a cut, and then the loss of a zone and a node."""
from rig.store import *
FINDS = ['narrow-commit', 'paused-zone', 'saves-stay-narrow']
def paused_zone(r, control):
    """The same with both nodes of a zone, for two seconds."""
    return narrow_commit(r, control, whole_zone=True)
def narrow_commit(r, control, whole_zone=False):
    """Two nodes are paused for 1.5 s while posts are accepted. Then a zone and one more node lose their disks. In the control one node is paused."""
    ns = n1, n2, n3, n4, n5 = r.up(5); topics = [f't{i}' for i in range(60)]; sent = {t: [next(r.ids)] for t in topics}; each(lambda t: r.must('post', t, sent[t][0]), topics)
    gone = [n1, n4, n3 if whole_zone else n2]; secs = 2 if whole_zone else 1.5; mine = [t for x in gone for t in x('Store.here').split(',') if t in sent]; paused = ([n2, n5] if whole_zone else [n3, n5])[:1 if control else 2]; left = n2 if whole_zone else n3; time.sleep(2); late = []
    def post(t):
        while time.time() < until:
            if r.ask('post', t, v := next(r.ids), at=n1).startswith('ok') and time.time() < until: sent[t].append(v); late.append(v)
            time.sleep(.05)
    for x in paused: x.p.send_signal(signal.SIGSTOP)
    until = time.time() + secs; threads = [threading.Thread(target=post, args=[t], daemon=True) for t in mine]
    for t in threads: t.start()
    time.sleep(secs)
    for x in paused: x.p.send_signal(signal.SIGCONT)
    for x in gone: x.p.kill()
    each(Node.kill, gone); each(Node.wipe, gone); log(len(late), 'posts were accepted during the pause; zone a and one more node have lost their disks'); r.start(gone, secs=20); time.sleep(5)
    recover(r, left, gone)
    pages = dict(zip(topics, each(lambda t: r.read('history', t, at=left), topics, 30))); assert all(pages.values()), r.last_error
    lost = [v for t in topics for v in sent[t] if v not in posts(pages[t])]; log(len(lost), 'accepted posts are gone, of which', len(set(lost) & set(late)), 'are from the pause'); return bool(lost)
def saves_stay_narrow(r, control):
    """Saves and posts are confirmed while zone b is cut off for a few seconds. Long after it is back, zone a and n3 lose their disks. The control has no cut."""
    ns = n1, n2, n3, n4, n5 = r.up(5); ids = [f'c{i}' for i in range(60)]; gone = [n1, n4, n3]
    def write(v): each(lambda c: (r.read('cell', c, v, at=n1) == v or 1 / 0, r.must('post', c, v, keyed=True, at=n1)), ids)
    write(1); heal = (lambda: 0) if control else r.cut([n2, n5]); write(2); heal(); log('60 saves and 60 posts are confirmed, and zone b is back')
    time.sleep(40); assert r.well(90, quiet=True); each(Node.kill, gone); each(Node.wipe, gone); log('zone a and n3 have lost their disks'); r.start(gone, secs=20); time.sleep(5); recover(r, n2, gone)
    saves = collections.Counter(each(lambda c: r.read('cell', c, 0, at=n2), ids)); kept = collections.Counter(each(lambda c: str(posts(r.read('history', c, at=n2))), ids)); assert None not in saves
    log('saved values:', dict(saves), 'posts:', dict(kept)); return saves[2] < len(ids)
