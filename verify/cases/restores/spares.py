"""Joins and removals whose third copy is a spare, after the loss of the other two."""
from rig.backend import chat, get, must
from rig.operations import *
from rig.servers import Client
FINDS = ['removal-is-lost', 'first-join-is-hidden']
def lose_two(r, ns):
    """n2 and n3 are replaced with empty disks, and n1 is started if it is away."""
    each(Node.kill, ns[1:3]); each(Node.wipe, ns[1:3]); down = [x for x in ns if x.p.poll() is not None]; [x.start() for x in down]; each(lambda x: x.ready(12), down)
    r.admin('recover', '--yes', at=ns[3]); assert all(each(lambda x: x.ready(), ns))
def change(r, method, users):
    codes = each(lambda u: must(r, method, f'/rooms/lobby/members/{u}', secs=40)[0], users, 8); assert set(codes) == {204}, codes
def first_join_is_hidden(r, control):
    """Of four nodes one is stopped, users join their first room, and two disks are lost. In the control the users have had another room before."""
    chat(r); ns = r.found(4); assert r.well(); users = [f'u{i}' for i in range(40)]
    if control: each(lambda u: must(r, 'PUT', f'/rooms/other/members/{u}'), users, 8)
    ns[0].term(); time.sleep(1); change(r, 'PUT', users); lose_two(r, ns); began = time.time()
    def strangers(): return [u for u, rooms in zip(users, each(ns[3].rooms_of, users, 8)) if 'lobby' not in rooms]
    wrong = strangers(); listed = get(r, '/rooms/lobby/members'); log(len(wrong), 'of 40 members sign in without their room. The list has', listed['total'], 'and complete is', listed['complete'])
    if wrong:
        c = Client(ns[3], wrong[0]); c.send(type='post', id=1, room='lobby', text='hello'); time.sleep(1); log('one of them posts:', c.got[1:])
        while strangers() and time.time() < began + 100: time.sleep(2)
        log(f'after {time.time() - began:.0f} s,', len(strangers()), 'do')
    return bool(wrong)
def removal_is_lost(r, control):
    """Of four nodes one is stopped, users are removed, and two disks are lost. The cluster has got over two lost disks before, except in the control."""
    chat(r); ns = r.found(4); assert r.well(); users = [f'u{i}' for i in range(40)]; change(r, 'PUT', users); time.sleep(2)
    if not control: lose_two(r, ns); assert r.well(quiet=True)
    ns[0].term(); time.sleep(1); change(r, 'DELETE', users); lose_two(r, ns); assert r.well(); time.sleep(40)
    back = [u for u, rooms in zip(users, each(ns[3].rooms_of, users, 8)) if 'lobby' in rooms]; log(len(back), 'of 40 removed users have the room again')
    if back: c = Client(ns[3], back[0]); c.wait('live'); must(r, 'POST', '/rooms/lobby/posts', {'author': 'bob', 'text': 'secret'}); log(back[0], 'gets', c.wait('post')['text'], get(r, '/rooms/lobby/members'))
    return bool(back)
