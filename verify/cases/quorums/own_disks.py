"""A node starts again beside two silent ones (D1300)."""
from rig.store import *
FINDS = ['restart-beside-two-dead', 'rollback-beside-two-silent']
TOPICS = [f't{i}' for i in range(32)]
def post_to_all(r, sent, at):
    def post(t): r.must('post', t, v := next(r.ids), keyed=True, at=at); sent[t].append(v)
    each(post, TOPICS, 32)
def lacking(r, sent, at): return [t for t, page in zip(TOPICS, each(lambda t: r.read('history', t, at=at), TOPICS, 32)) if not page or not set(sent[t]) <= set(posts(page))]
def taken(r, at): return sum(each(lambda t: r.ask('post', t, next(r.ids), at=at).startswith('ok'), TOPICS, 32))
def restart_beside_two_dead(r, control):
    """Two of five die for good. Each of the others is then stopped or killed, and started. The control restarts none."""
    ns = r.up(5); sent = {t: [] for t in TOPICS}; post_to_all(r, sent, ns[0]); each(Node.kill, ns[3:]); each(Node.wipe, ns[3:]); post_to_all(r, sent, ns[0])
    for x, stop in [] if control else zip(ns, [Node.term, Node.kill, Node.term]):
        stop(x); began = time.time()
        if not r.start([x], secs=40): log(x.name, 'is not ready'); return True
        post_to_all(r, sent, x); log(f'all topics take a post {time.time() - began:.0f} s after the start of {x.name}')
    return bool(lacking(r, sent, ns[0]))
def rollback_beside_two_silent(r, control):
    """n1 and n2 are cut off. n3 is stopped, copied, run and stopped. It then starts on that copy, in place, and reaches only
    n1 and n2. No post may be taken. In the control it keeps its disk, and takes n1 and n2 along."""
    ns = n1, n2, n3, n4, n5 = r.up(5); sent = {t: [] for t in TOPICS}; post_to_all(r, sent, n1); heal = r.cut([n1, n2]); time.sleep(5)
    n3.term(); n3.backup(); assert r.start([n3], secs=40); post_to_all(r, sent, n3); n3.term(); heal(); heal = r.cut([n4, n5])
    if not control:  # The lock file stays, as it does when a file system is rolled back.
        for f in set(glob.glob(n3.data + '/*')) - {n3.data + '/lock'}: (shutil.rmtree if os.path.isdir(f) else os.remove)(f)
        shutil.copytree(f'{r.dir}/b/n3', n3.data, dirs_exist_ok=True, ignore=lambda at, _: ['lock'] if at.endswith('/n3') else [])
    r.start([n3], secs=25); early = taken(r, n1); log(early, 'of', len(TOPICS), 'topics take a post without n4 and n5')
    heal(); post_to_all(r, sent, n1); lost = lacking(r, sent, n1); log(len(lost), 'histories lack a post')
    return bool(lost) or (early > 0 and not control)
