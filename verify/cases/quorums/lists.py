"""Lists of members after a power cut beside a lost disk (S414)."""
import glob, json, os, subprocess, time
from rig.operations import Rig, each, log
from rig.servers import Server
FINDS = ['lists-stay-incomplete']
def lists_stay_incomplete(r, control):
    """Five chat servers lose their power, and one comes back empty. All lists must be complete and right within a minute, and stay so after changes.
    In the control no disk is lost."""
    subprocess.run('mount -t tmpfs none /dev/shm', shell=True, check=True)  # The cut empties it, so it must be this case's own.
    r.kind = Server; ns = r.found(5); rooms = {f'r{i}': {f'u{i + k}' for k in range(5)} for i in range(20)}
    def change(method, room, user): ns[0].api(method, f'/rooms/{room}/members/{user}')
    def are_right():
        def is_right(room):
            status, text = ns[int(room[1:]) % 5].http(8180, 'GET', f'/v1/rooms/{room}/members'); page = json.loads(text) if status == 200 else {}
            assert not page.get('complete') or set(page['users']) == rooms[room], (room, page)
            return page.get('complete', False)
        end = time.time() + 60
        while not all(each(is_right, rooms)) and time.time() < end: time.sleep(1)
        return time.time() < end
    each(lambda room: [change('PUT', room, user) for user in rooms[room]], rooms); assert are_right() and r.well()
    each(Server.kill, ns); each(os.remove, glob.glob('/dev/shm/troupe-mark*'))
    if not control: ns[4].wipe()
    assert r.start(ns); log('all are ready')
    if not are_right(): return True
    log('all lists are complete')
    for room, users in rooms.items(): change('DELETE', room, users.pop()); change('PUT', room, 'new'); users.add('new')
    return not are_right()
