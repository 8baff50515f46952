"""Each case returns whether the bug shows."""
import fcntl, glob, signal, struct, threading, time
from chat import Client, Server
from rig import *
from data import *
FINDS = ['slow-backup', 'three-bad-bits'] # The other functions are probes, to be judged by their output.
for f in sorted(glob.glob(HERE + '/case_*.py')): exec(compile(open(f).read(), f, 'exec'))
