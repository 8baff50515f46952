"""A library's readers, and the lapses of their node."""
import os, re, subprocess as sp
from rig import BIN
from rig.operations import Rig, lib, log
FINDS = ['readers-in-a-lapse', 'dropped-readers-stay']
def java(r, *args):
    out = sp.run([BIN + 'java', '-Xmx600m', '--enable-native-access=ALL-UNNAMED', '-cp', lib(r.checkout), os.path.dirname(__file__) + '/Readers.java', *args], capture_output=True, text=True, cwd=r.dir)
    for line in re.findall(r'(?:This node (?:is \d|has caught)|SAID|RESULT).*', out.stdout + out.stderr): log(line)
    assert 'RESULT' in out.stdout, out.stderr[-2000:]
    return out.stdout.split('RESULT')[1]
def readers_in_a_lapse(r, control):
    """3,000 readers are overloaded three times. Some add their topics anew when they are suspended, and some make a new reader."""
    return 'FLAW' in java(r, 'lapse')
def dropped_readers_stay(r, control):
    """One process makes a reader for each look at a topic, and drops it. In the control it uses one for all."""
    looks, megabytes = map(int, java(r, 'drop', '500000', str(control)).split()); log(f'{looks} looks have left {megabytes} MB on the heap'); return megabytes > 20
