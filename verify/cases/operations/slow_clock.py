"""One node's clock is slow, and another node is away."""
import json, struct, subprocess as sp, time
from rig import APPS
from rig.operations import Rig, each, log
from rig.servers import Server
FINDS = ['one-slow-clock-dates-all-posts']
SLOW_BY = 600
class Clocked(Server):
    def start(s, checkout=None):
        clock = f'{s.rig.dir}/{s.name}.clock'; open(clock, 'wb').write(struct.pack('q', -SLOW_BY if s.i == 3 else 0))
        s.rig.env = {'LD_PRELOAD': s.rig.dir + '/clock.so', 'CLOCK_FILE': clock, 'TROUPE_NODE_SHARDS': '32'}; return super().start(checkout)
def ages(at, prefix):
    """By how many seconds the time of a first post to each of 12 rooms is behind."""
    def age(room):
        at.api('POST', f'/rooms/{room}/posts', {'author': 'ci', 'text': 'hello', 'key': 'k'})
        return round(time.time() - at.api('GET', f'/rooms/{room}/posts')['posts'][0]['time'] / 1000)
    return each(age, [f'{prefix}{k}' for k in range(12)])
def one_slow_clock_dates_all_posts(r, control):
    """Of three chat servers, n3 is ten minutes slow. n2 is stopped with SIGTERM, as in a rolling restart. The control stops n3."""
    sp.run(['gcc', '-shared', '-fPIC', '-o', r.dir + '/clock.so', APPS + '/clock.c'], check=True); r.kind = Clocked
    n1, n2, n3 = r.found(3); n1.api('POST', '/rooms/warm/posts', {'author': 'ci', 'text': 'hello'}); assert r.well()
    before = ages(n1, 'before'); log('with all nodes, times are behind by', before); assert max(before) < 60
    (n3 if control else n2).term(); time.sleep(2)
    during = ages(n1, 'during'); log('with one node stopped, by', during)
    return max(during) > SLOW_BY / 2
