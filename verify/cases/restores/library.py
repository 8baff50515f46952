from rig.data import *
from rig.operations import *
from rig.servers import Server
FINDS = ['restore-loses-history', 'longer-age-ignored', 'restore-splits-members', 'two-of-three-put-back', 'restore-exports-twice']
Data.pause = .04
def history_after_restore(r, take_backup):
    r.options = ['-Dunexported=true']
    ns = r.found(5); d = Data(r, keys=20, kinds=['Dur.post', 'Dur.book']); assert r.well()
    d.fill(times=20); time.sleep(3); t = time.time() - 1; assert r.well(quiet=True)
    take_backup(ns, d)
    each(Node.term, ns); d.forget_after(t); r.restore(ns, 'second'); assert r.start(ns) and r.settle()
    bad = d.check()
    for key, lost in bad.get('LOST Dur.post', [])[:3]:
        own = [ns[0]('Dur.page', key, f'{p[:16]}-{int(p[17:]) + 1}', 1) for p in (d.ops['Dur.post', key][v]['r'][3:] for v in lost)]
        log(f'news/{key}: paging misses {len(lost)} of 20; asked for one by one by their old positions, {own.count("[[],false]")} are missing')
    return any(k.startswith('LOST') for k in bad)

def restore_loses_history(r, control):
    """Each node in turn is stopped, copied and started. The control has no writes meanwhile."""
    def take_backup(ns, d):
        if not control: d.load(4)
        for x in ns: x.term(); x.backup(); assert r.start([x]) and r.well()
        if not control: d.stop()
    return history_after_restore(r, take_backup)

def longer_age_ignored(r, control):
    """A deploy raises the age from 100 s to a day, while the topics are idle. The control has a day from the start."""
    r.options = ['-Dunexported=true', f'-Dage={86400 if control else 100}']; r.env = {'TROUPE_NODE_RETENTION_S': '5'}
    ns = r.found(3); d = Data(r, keys=20, kinds=['Dur.book']); assert r.well()
    first = time.time(); d.fill(times=5); last = time.time(); time.sleep(30)
    r.options[1] = '-Dage=86400'; each(Node.term, ns); assert r.start(ns) and r.well()
    log(f'every node now keeps messages for a day; the oldest is {time.time() - first:.0f} s old'); assert time.time() - first < 90
    time.sleep(last + 120 - time.time())
    return any(k.startswith('LOST') for k in d.check())

def restore_splits_members(r, control):
    """Users join and leave while snapshots are taken two seconds apart. In the control they stop before that."""
    r.kind = Server; ns = r.found(5); assert r.well(); users = [f'u{i}' for i in range(300)]
    def change(i): ns[i % 5].api('PUT' if i % 2 else 'DELETE', f'/rooms/lobby/members/u{i}')
    def rest():
        for i in range(300): change(i); time.sleep(max(0, began + i * .035 - time.time()))
    each(lambda u: ns[0].api('PUT', f'/rooms/lobby/members/{u}'), users[::2], 8)
    if control: each(change, range(300), 8)
    time.sleep(3); assert r.well(quiet=True); began = time.time(); t = threading.Thread(target=lambda: control or rest()); t.start()
    for x in ns: time.sleep(2); x.snapshot(); log('snapshot of', x.name)
    t.join(); each(Node.term, ns); r.restore(ns, 'second'); assert r.start(ns) and r.settle()
    for pause in 0, 60:
        time.sleep(pause); inside = {u for u, rooms in zip(users, each(ns[1].rooms_of, users, 8)) if 'lobby' in rooms}
        answer = ns[2].api('GET', '/rooms/lobby/members'); listed = set(answer['users'])
        log(f'complete: {answer["complete"]}; {len(inside - listed)} are in the room but not listed {sorted(inside - listed)[:4]}; {len(listed - inside)} are listed but not in it {sorted(listed - inside)[:4]}')
    return answer['complete'] and inside != listed

def two_of_three_put_back(r, control):
    """n3 is paused during some saves. Once all is well again, n1 and n2 get their old folders back. The control has no pause."""
    ns = r.found(3); d = Data(r, keys=30, kinds=['Dur.note']); assert r.well(); d.fill(); assert r.well(quiet=True)
    for x in ns[:2]: x.term(); x.backup(); assert r.start([x]) and r.well()
    if not control: ns[2].up = False; ns[2].p.send_signal(signal.SIGSTOP); time.sleep(6)
    d.fill(); ns[2].p.send_signal(signal.SIGCONT); ns[2].up = True; time.sleep(30); assert r.well(quiet=True)
    each(Node.term, ns[:2])
    for x in ns[:2]: x.put_back()
    if not r.start(ns[:2]): return False
    assert r.well(at=ns[2])
    return any(k.startswith('LOST') for k in d.check())

def is_well_but_for_the_export(r):
    problems = [p for x in r.nodes for p in r.status(x)['problems']]
    return all('cannot export' in p for p in problems) and 'on its way home' not in r.troupe('status', at=r.nodes[0])[1]
def restore_exports_twice(r, control):
    """The exporter is behind at the backup, and catches up before the restore. In the control it is not behind."""
    ns = r.found(3); d = Data(r, keys=10, kinds=['Dur.book']); assert r.well()
    for x in ns: x('Dur.outage', 'off' if control else 'on')
    d.fill(times=5); time.sleep(5); assert r.well(quiet=True) or is_well_but_for_the_export(r)
    for x in ns: x.snapshot()
    for x in ns: x('Dur.outage', 'off')
    assert not d.unheard(); each(Node.term, ns); r.restore(ns, 'second'); assert r.start(ns) and r.settle(); d.check(); time.sleep(10)
    rows = sorted({e for e in r.events if e.startswith('at ')}); messages = len({e.split()[1] for e in rows})
    log(f'stored by topic and position, {messages} bookings make {len(rows)} rows:', rows[:2])
    return len(rows) > messages

