"""Limits that are raised while a seat is away."""
from rig.store import *
FINDS = ['raised-limit-in-a-cut', 'withdrawn-text-and-a-raised-limit']
def posts(page): return [m[1] for m in page['all'] if m[3] in ('Post', 'Replaced')]
def raised_limit_in_a_cut(r, control):
    """Topics are told to keep a day while two nodes are cut off. Later one other disk is lost. The control tells them before the cut."""
    r.options = ['-Dage=90']; ns = r.up(5); topics = [f't{i}' for i in range(60)]; sent = {t: [next(r.ids) for _ in range(5)] for t in topics}; away, lost = ns[:2], ns[2]
    each(lambda t: [r.must('post', t, v, size=2000) for v in sent[t]], topics); began = time.time()
    def keep(): each(lambda t: r.must('keep', t, 86400, at=ns[3]), topics); log(f'all {len(topics)} topics have confirmed that they keep a day, {time.time() - began:.0f} s after their posts'); assert time.time() - began < 88
    time.sleep(72)
    if control: keep()
    heal = r.cut(away); log('n1 and n2 are cut off')
    if not control: keep()
    time.sleep(began + 101 - time.time())
    for x in away: # A read used to make a seat delete at once.
        for t in topics: threading.Thread(target=r.read, args=['summary', t], kwargs={'at': x}, daemon=True).start()
    time.sleep(1); heal(); log('the cut has healed'); time.sleep(10); assert r.well(90, quiet=True); time.sleep(10)
    assert all(posts(r.read('history', t)) == sent[t] for t in topics); log('all posts can be read;', r.said())
    lost.kill(); lost.wipe(); log('n3 loses its disk'); assert r.start([lost]) and r.well(90, quiet=True)
    each(Node.term, ns); assert r.start(ns) and r.well(90, quiet=True); log('all have restarted;', r.said())
    pages = dict(zip(topics, each(lambda t: r.read('history', t), topics))); bad = [t for t in topics if posts(pages[t]) != sent[t]]
    for t in bad[:3]: log(t, ns[0]('Store.limits', t), 'had', sent[t], 'and has', pages[t])
    log(len(bad), 'of', len(topics), 'topics have lost posts:', sum(5 - len(posts(pages[t])) for t in bad), 'in all'); return bool(bad)
def withdrawn_text_and_a_raised_limit(r, control):
    """A node is down while a message is withdrawn and that expires. The topic is then told to keep a day. In the control the node returns first."""
    r.options = ['-Dage=25']; ns = r.up(5); topics = [f't{i}' for i in range(20)]; secret = {t: next(r.ids) for t in topics}; x = ns[0]
    def begin(t): assert r.must('post', t, secret[t]) == 1; r.must('post', t, next(r.ids))
    each(begin, topics); x.kill(); log('n1 is killed'); each(lambda t: r.must('withdraw', t, offset=1), topics); log('the first message of each topic is withdrawn')
    assert not any(secret[t] in posts(r.read('history', t)) for t in topics)
    time.sleep(30); each(lambda t: r.must('post', t, next(r.ids)), topics); each(lambda t: r.read('history', t), topics)
    if control: assert r.start([x]) and r.well(90, quiet=True); time.sleep(5)
    each(lambda t: r.must('keep', t, 86400), topics); log('each topic keeps a day from now on')
    if not control: assert r.start([x]) and r.well(90, quiet=True)
    time.sleep(10); pages = {t: r.read('history', t) for t in topics}; bad = [t for t in topics if secret[t] in posts(pages[t])]
    for t in bad[:3]: log(t, 'has withdrawn', secret[t], 'and shows', pages[t])
    log(len(bad), 'of', len(topics), 'topics show their withdrawn message again'); return bool(bad)
