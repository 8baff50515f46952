"""Each case returns whether the bug shows."""
import glob, signal, threading, time
from rig import *
from data import *
FINDS = ['status-hides-doubt', 'down-hides-doubt'] # The other functions are probes, to be judged by their output.
for f in sorted(glob.glob(HERE + '/case_*.py')): exec(compile(open(f).read(), f, 'exec'))
