"""Disks fill up to the last byte."""
from rig.store import *
FINDS = ['full-disks-set-logs-aside', 'restart-in-the-reserve']
TOPICS = [f't{i}' for i in range(16)]
def aside(x): return glob.glob(x.data + '/logs.damaged-*')
def until(condition, secs):
    end = time.time() + secs
    while not (found := condition()) and time.time() < end: time.sleep(.1)
    return found
def leave(x, room):
    """Another program takes all but so many bytes."""
    with open(x.folder + '/filler', 'ab') as f:
        size = f.tell() + shutil.disk_usage(x.folder).free - room; f.truncate(size)
        try: os.posix_fallocate(f.fileno(), 0, size)
        except OSError: pass
def logs_with_rows(x):
    """RocksDB's write-ahead logs that have more than their heading."""
    try: return {f for f in glob.glob(x.data + '/logs/*.log') if os.path.getsize(f) > 100}
    except OSError: return set()
def failures(r, x): return open(f'{r.dir}/{x.name}.log').read().count('The disk of the logs fails')
def full_disks_set_logs_aside(r, control):
    """Three disks go into their reserve beside saves, and are then kept full by another program for up to 55 s.
    No node is restarted. In the control the room comes back at the store's first failure."""
    r.kind = Small; ns = r.up(3); sent = {t: [] for t in TOPICS}; going = [True]
    def post(t): r.must('post', t, v := next(r.ids)); sent[t].append(v)
    for _ in range(3): each(post, TOPICS)
    def save(k):
        while going: ns[k % 3]('Store.cell', f'c{k}', next(r.ids), timeout=15); time.sleep(.05)
    for k in range(6): threading.Thread(target=save, args=(k,), daemon=True).start()
    def fill_up(x):
        leave(x, 60 << 20); assert until(lambda: not logs_with_rows(x), 30) and until(lambda: logs_with_rows(x), 120)  # It has flushed, and sealed rows since.
        going.clear(); time.sleep(2); log(x.name, 'is full'); until(lambda: leave(x, 0) or aside(x) or (control and failures(r, x)), 55); x.free()
    each(fill_up, ns); time.sleep(4); log('set aside:', [x.name for x in ns if aside(x)]); log(r.said())
    if any(map(aside, ns)): r.admin('recover', '--yes', '--wait', '20')
    lost = sum(len(set(sent[t]) - set(posts(r.read('history', t) or {'all': []}))) for t in TOPICS); log(lost, 'of', 3 * len(TOPICS), 'accepted posts cannot be read'); r.errors()
    return lost > 0 or any(map(aside, ns))
def restart_in_the_reserve(r, control):
    """Three disks are in their reserve, and never full. All nodes crash, start, crash again as their stores have opened, and start.
    In the control the disks have room again before the first crash."""
    r.kind = Small; ns = r.up(3); sent = {t: [] for t in TOPICS}
    def post(t): r.must('post', t, v := next(r.ids)); sent[t].append(v)
    for _ in range(3): each(post, TOPICS)
    for x in ns: leave(x, 60 << 20)
    def crash(x):
        assert until(lambda: not logs_with_rows(x), 30) and until(lambda: logs_with_rows(x), 120); time.sleep(1); control and x.free(); x.kill()
    each(crash, ns)
    def crash_again(x):
        options = lambda: set(glob.glob(x.data + '/logs/OPTIONS-*[0-9]')); before = options(); x.start(); end = time.time() + 60
        while options() <= before: assert time.time() < end; time.sleep(.002)
        x.kill()
    each(crash_again, ns); control or each(Small.free, ns); r.start(ns); time.sleep(4); log('set aside:', [x.name for x in ns if aside(x)]); log(r.said())
    if any(map(aside, ns)): r.admin('recover', '--yes', '--wait', '20')
    lost = sum(len(set(sent[t]) - set(posts(r.read('history', t) or {'all': []}))) for t in TOPICS); log(lost, 'of', 3 * len(TOPICS), 'accepted posts cannot be read')
    return lost > 0 or any(map(aside, ns))
