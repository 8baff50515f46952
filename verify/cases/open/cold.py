"""A new cluster on few cores (L2609)."""
import os, time
from rig import operations
from rig.operations import Rig, each, log
from rig.servers import Server
FINDS = ['cold-cluster-stalls']
def cold_cluster_stalls(r, control):
    """Five chat servers share one core. Once all are ready, ten users each join a room and post there, with one try.
    In the control each server has taken a join and a post before."""
    r.kind = Server; r.server_jvm = operations.JVM[1:] + ['-Xmx500m', '-XX:ActiveProcessorCount=2']; ns = r.found(5)
    for x in ns:  # Only now, so that the case is short.
        for thread in os.listdir(f'/proc/{x.p.pid}/task'):
            try: os.sched_setaffinity(int(thread), [min(os.sched_getaffinity(0))])
            except ProcessLookupError: pass
    for x in ns if control else []: x.api('PUT', f'/rooms/warm/members/{x.name}'); x.api('POST', '/rooms/warm/posts', {'author': x.name, 'text': 'hello'})
    def failures(name):
        def talk(i):
            x, room = ns[i % 5], f'/v1/rooms/{name}{i}'
            return x.http(8180, 'PUT', f'{room}/members/{name}{i}')[0], x.http(8180, 'POST', room + '/posts', {'author': f'{name}{i}', 'text': 'hello'})[0]
        began = time.time(); failed = [it for it in each(talk, range(10), 10) if it != (204, 200)]
        log(f'{name}: {len(failed)} of 10 fail, in {time.time() - began:.1f} s', set(failed)); return failed
    first = failures('first'); failures('second'); return bool(first)
