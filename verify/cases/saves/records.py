"""Records without an entity. Each case returns whether its bug shows."""
import time
from rig import beside, library
FINDS = ['record-crowd-ends-node']
class Rig(library.Rig):
    sources = beside(__file__, 'Heavy.java')
def record_crowd_ends_node(r, control):
    """One node reads 20 records of 400 kB, 10,000 times at once, with a heap of 2 GB. The control makes 100 reads."""
    r.app = 'Heavy'; r.flags += ['-Xmx2g', '-XX:-UseSerialGC', '-XX:+UseG1GC', '-XX:ActiveProcessorCount=2']; n1, *_ = r.up(3)
    n1.ok('fill', 20, 400_000); print(n1('crowd', 20, 100 if control else 10_000, t=90)); time.sleep(3)
    print('n1', 'lives' if n1.alive() else f'has exited with {n1.p.returncode}'); return not n1.alive()
