"""An edit whose post expires while a node of the earlier release is away."""
from rig.store import *
FINDS = ['an-old-seat-undoes-an-edit']
def an_old_seat_undoes_an_edit(r, control):
    """n3 still runs the earlier release, and is down while posts are edited and expire. The limit is raised before it returns. In the control it returns upgraded."""
    old = os.environ['OLD_CHECKOUT']; r.options = ['-Dage=70']; ns = r.found(3, old); x = ns[2]; assert r.well(90, checkout=old)
    for n in ns[:2]: n.term(); assert r.start([n]); assert r.well(90)
    topics = [f't{i}' for i in range(20)]; secret = {t: next(r.ids) for t in topics}
    each(lambda t: [r.must('post', t, v) for v in (secret[t], next(r.ids))], topics); began = time.time(); time.sleep(3); x.term(); time.sleep(began + 64 - time.time())
    each(lambda t: (r.must('replace', t, next(r.ids), 1), r.must('post', t, next(r.ids))), topics); log('edited:', r.read('history', 't0'))
    time.sleep(began + 120 - time.time()); each(lambda t: r.must('keep', t, 86400), topics); log('kept for a day:', r.read('history', 't0'))
    assert r.start([x], None if control else old); r.well(30); time.sleep(8); bad = set()
    def look(when):
        for n in r.live():
            pages = {t: r.read('history', t, at=n) for t in topics}; wrong = [t for t in topics if secret[t] in posts(pages[t])]; bad.update(wrong)
            log(when, n.name, 'shows the earlier text in', len(wrong), 'of', len(topics), pages[(wrong or topics)[0]])
    look('back:'); x.term(); assert r.start([x]) and r.well(60); look('upgraded:'); return bool(bad)
