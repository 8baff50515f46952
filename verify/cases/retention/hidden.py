"""What readers are told of posts that are beyond a topic's size."""
from rig.store import *
FINDS = ['expired-is-called-lost']
def spans(offsets):
    out = []
    for o in offsets:
        if out and out[-1][1] == o - 1: out[-1][1] = o
        else: out.append([o, o])
    return out
def expired_is_called_lost(r, control):
    """A topic keeps 20 kB. One post has a retry key, and the 500 after it have none. Nothing fails. In the control none has a key."""
    r.options = ['-Dbytes=20000']; ns = r.up(3); zero = r.must('post', 't', 1, keyed=not control) - 1
    for v in range(2, 502): r.must('post', 't', v, size=300, at=ns[0])
    bad = False
    for x in ns:
        p = r.read('history', 't', at=x); bad |= p['lost']
        log(x.name, 'has the posts', spans([m[0] - zero for m in p['all']]), 'lost:', p['lost'], 'expired:', p['expired'])
    r.well(); return bad
