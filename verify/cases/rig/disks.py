"""Nodes whose disks can lose their power."""
import fcntl, struct
from rig.operations import *
def sh(c): return sp.run(c, shell=True, check=True, capture_output=True, text=True).stdout
class Disked(Node):
    """Its data folder is on an ext4 image of its own."""
    vol = property(lambda s: f'{s.rig.dir}/vol-{s.name}'); back = property(lambda s: f'{s.rig.dir}/back-{s.name}')
    def start(s, checkout=None):
        if not os.path.exists(s.vol):
            sh(f'mkdir {s.vol} {s.back}; mount -t tmpfs -o size=2g none {s.back}; truncate -s 4G {s.back}/img; UNIX_IO_NOZEROOUT=1 mkfs.ext4 -q -J size=32 -N 4096 -E lazy_itable_init=0,lazy_journal_init=0,nodiscard {s.back}/img'); s.mount()
            if os.path.exists(s.data): sh(f'mv {s.data} {s.vol}/data; sync -f {s.vol}')
            s.setting('data', s.vol + '/data')
        return super().start(checkout)
    dev = None
    def mount(s):
        if s.dev: return sh(f'blockdev --flushbufs {s.dev}; mount {s.dev} {s.vol}')
        sh(f'mount -o loop {s.back}/img {s.vol}'); s.dev = sh(f'findmnt -no SOURCE {s.vol}').strip(); s.held = open(s.dev, 'rb') # It keeps its number, and is freed at the end.
    def cut(s):
        assert os.path.ismount(s.vol) and os.stat(s.vol).st_dev != os.stat(s.rig.dir).st_dev and os.major(os.stat(s.vol).st_dev) == 7
        fd = os.open(s.vol, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587d, struct.pack('I', 2)); os.close(fd)
    def remount(s): sh(f'umount {s.vol}'); s.mount()
