"""Each case returns whether the bug shows."""
import fcntl, glob, signal, struct, threading, time
from chat import Client, Server
from rig import *
from data import *
FINDS = ['restore-loses-history', 'longer-age-ignored', 'restore-splits-members', 'two-of-three-put-back', 'restore-exports-twice',
         'restore-then-leave', 'down-hides-risk', 'volumes-move', 'restore-repeats-numbers', 'get-without-locale', 'drain-beside-a-death', 'five-to-three-beside-a-death', 'lower-age-on-one-node'] # The other functions are probes, to be judged by their output.
for f in sorted(glob.glob(HERE + '/case_*.py')): exec(compile(open(f).read(), f, 'exec'))
