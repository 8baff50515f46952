"""Edits beside saves, limits and small heaps."""
from rig.store import *
FINDS = ['save-without-its-message', 'edits-use-up-the-size', 'edits-outgrow-a-run', 'expired-post-keeps-its-edit']
def posts(page): return [m[1] for m in page['all'] if m[3] in ('Post', 'Replaced')]
def save_without_its_message(r, control):
    """Entities book (one handler saves and publishes) while another message of theirs is edited, and one node is killed.
    In the control a plain post takes the place of each edit."""
    r.slow_syncs(0); ns = r.up(5); topics = [f't{i}' for i in range(150)]; asked = collections.defaultdict(set); on = True
    assert set(each(lambda t: r.must('post', t, next(r.ids), keyed=True), topics)) == {1}; r.slow_syncs(50)
    def book(t):
        while on: time.sleep(random.uniform(0, .4)); asked[t].add(v := next(r.ids)); r.must('book', t, v, keyed=True, secs=90)
    def edit(t):
        while on: r.ask('post' if control else 'replace', t, next(r.ids), 1); time.sleep(random.uniform(0, .05))
    for x in ns[:3]:
        on = True; threads = [threading.Thread(target=f, args=[t], daemon=True) for t in topics for f in (book, edit)]
        for t in threads: t.start()
        time.sleep(4); x.kill(); log(x.name, 'is killed'); time.sleep(1); on = False
        for t in threads: t.join()
        assert r.start([x]) and r.well(); time.sleep(3)
    def check(t):
        counts = [m[2] for m in r.read('history', t)['all'] if m[2]]; saved = r.read('count', t); assert len(counts) == len(asked[t]), (t, len(counts), len(asked[t]))
        if saved != len(counts): log(f'{t}: {len(counts)} bookings were asked for and published, but the saved count is {saved}. No message has the count', sorted(set(range(1, saved + 1)) - set(counts))); return True
    torn = sum(map(bool, each(check, topics, 4))); log(torn, 'of', len(topics), 'entities are wrong, after', sum(map(len, asked.values())), 'bookings'); return torn > 0
def edits_use_up_the_size(r, control):
    """One message of 1 MB is replaced 40 times, with the default limits. The control replaces it 20 times."""
    r.up(3); sent = [next(r.ids) for _ in range(10)]
    for v in sent: r.must('post', 't', v)
    at = r.must('post', 't', next(r.ids), size=1_000_000)
    for i in range(20 if control else 40):
        answer = r.ask('replace', 't', next(r.ids), at, 1_000_000); time.sleep(.2)
        if not answer.startswith('ok'): log('edit', i + 1, 'gets', answer)
        if 'gone' in answer: break
    time.sleep(3); page = r.read('history', 't'); left = posts(page)
    log('the topic keeps', sum(m[4] for m in page['all']), 'bytes of text; of its 11 messages', len(left), 'are left; expired:', page['expired']); return len(left) < 11
def edits_outgrow_a_run(r, control):
    """Forty small messages are replaced by ones of 4 MB, one at a time, on heaps of 768 MB. In the control they had 40 kB at first."""
    Small.megabytes = 2500; r.kind = Small; r.jvm += ['-Xmx768m']; r.options = ['-Dbytes=1000000000']; ns = r.up(3); dead = lambda: [x for x in ns if x.p.poll() is not None]
    for i in range(1, 41): assert r.must('post', 't', i, size=40_000 if control else 100, keyed=True) == i
    for i in range(1, 41):
        began = time.time()
        while not dead() and not (answer := r.ask('replace', 't', 1000 + i, i, 4_000_000, keyed=True)).startswith('ok'): assert time.time() < began + 120, answer; time.sleep(1)
        if i % 5 == 0 or dead(): log('edit', i, f'took {time.time() - began:.1f} s')
        if dead(): break
    time.sleep(75 if not control else 5); exits = 0; end = time.time() + (90 if dead() else 0)
    while time.time() < end:
        for x in dead(): log(x.name, 'has exited with', x.p.poll(), 'and is started again'); exits += 1; x.start(); threading.Thread(target=x.ready, daemon=True).start()
        time.sleep(1)
    r.errors(); log(exits, 'exits'); return exits > 0
def expired_post_keeps_its_edit(r, control):
    """A message is edited, expires, and is then withdrawn. The control withdraws it before it expires."""
    r.options = ['-Dage=40']; r.up(3); began = time.time(); assert r.must('post', 't', 1) == 1; time.sleep(30); r.must('replace', 't', 2, 1)
    if not control: time.sleep(max(0, began + 45 - time.time()))
    answer = r.ask('withdraw', 't', offset=1); page = r.read('history', 't'); log('the withdrawal gets', answer, 'and history has', page); return any(m[1] == 2 for m in page['all'])
