"""Withdrawals on full disks (D2585)."""
from rig.store import *
FINDS = ['full-disks-and-a-withdrawal']
def full_disks_and_a_withdrawal(r, control):
    """Three of five disks fill up one after the other. Then a message of each topic is withdrawn. In the control all three fill at once."""
    r.kind = Small; ns = r.up(5); topics = [f't{i}' for i in range(60)]; sent = {t: [] for t in topics}
    def post(t): sent[t].append(v := next(r.ids)); r.must('post', t, v)
    for _ in range(3): each(post, topics)
    for x in ns[:3]:
        if not control: each(post, topics); each(post, topics)
        x.fill(); log(x.name, 'has only its reserve left'); time.sleep(3)
    log('a post now gets', r.ask('post', 't0', 0)); assert all(posts(r.read('history', t)) == sent[t] for t in topics); log('all histories can be read')
    def withdraw(offset): got = collections.Counter(re.sub(r'\d.*', '', a) for a in each(lambda t: r.ask('withdraw', t, offset=offset), topics)); log('withdrawals:', dict(got)); return got
    withdraw(1); time.sleep(10); unread = [t for t, page in zip(topics, each(lambda t: r.read('history', t, secs=20), topics, 60)) if page is None]
    log(len(unread), 'of', len(topics), 'histories cannot be read:', getattr(r, 'last_error', '')); withdraw(2); log(r.said())
    for x in ns[:3]: x.free()
    time.sleep(8); log('with room again,', sum(r.read('history', t, secs=10) is not None for t in topics), 'can be read'); return bool(unread)
