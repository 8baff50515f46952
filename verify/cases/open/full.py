"""A start on a disk that was full before the folder had its ballast (D1081)."""
from rig.operations import *
from disks.damage import Mounted
FINDS = ['full-without-ballast']
def full_without_ballast(r, control):
    """One of three nodes is killed, and started on a disk without a free byte. The control has its ballast."""
    r.env = {'TROUPE_NODE_SHARDS': '8'}; r.kind = Mounted; x = r.found(3)[0]; x.kill()
    if not control: os.remove(x.data + '/ballast')
    sp.run(f'cat /dev/zero >> {x.folder}/filler', shell=True, stderr=sp.DEVNULL); r.start([x], secs=20); return not x.up
