"""Each case returns true if its bug shows."""
import os, subprocess as sp
from passivation import callbacks
from passivation.own_stop import Rig
from rig.chaos import say
FINDS = ['idle-stop-after-a-move-loses-mail', 'old-idle-callback-holds-senders']
def pings(N, what, secs):
    v = [f.result(60) for f in [x.ask('Rest.pings', f'{what}{x.i}{i}', secs) for x in N for i in range(2)]]; [say(s) for s in v]; return v
def idle_stop_after_a_move_loses_mail(r, control):
    """`onIdle` stops in the callback of its own `moveTo`, which finds it there already. Control: in that of `whereIs`."""
    v = pings(r.load('Rest', 3), 'where' if control else 'home', 15); assert all('here' in s for s in v); return any('LOST' in s for s in v)
def survey(r, control):
    """Prints what callers get from each kind of `onIdle`. It judges nothing."""
    N = r.load('Rest', 3)
    for what in os.environ.get('KINDS', 'plain home nowhere first where ended chain watch unwatched watchstop').split(): pings(N, what, 6)
    [say(s) for s in r.all('Rest.counts')]
def old_idle_callback_holds_senders(r, control):
    """The first `onIdle` subscribes and puts a callback on `ended()`. Later ones do nothing. Control: no callback."""
    v = pings(r.load('Rest', 3), 'unwatched' if control else 'watch', 15); return any(int(s.split('median_ms=')[1].split()[0]) > 500 for s in v)

def reads(r, control):
    """The load and checker of rig.chaos, with pages and replays from the disks, while seats stutter, are slow or die."""
    from rig import chaos
    import collections as co, random, threading, time
    older, go, tally, bad, values = chaos.fault, [True], co.Counter(), [], {}
    def reader():
        while go[0]:
            key = random.choice(['a', 'ai', 'e', 'ei', 't']), random.randrange(8); x = random.choice(r.nodes); head = x('head', *key, t=7).split(); time.sleep(.05)
            if head[0] != 'ok': continue
            epoch, n = head[1].split('-')
            for _ in range(6):
                before, limit = random.randint(1, int(n)), random.choice([1, 5, 40, 500]); v = x('history', *key, f'{epoch}-{before}', limit, '-', t=7).split(); tally[v[0]] += 1; time.sleep(.02)
                if v[0] != 'ok': continue
                page = [m.split('=') for m in v[2:]]; first = before - len(page)
                if [p for p, _ in page] != [f'{epoch}-{i}' for i in range(first, before)] or (v[1] == 'true') != (first > 1) or (first > 1 and not page) or len(page) > limit or any(values.setdefault((key, p), m) != m for p, m in page): bad.append((key, before, limit, v[:4]))
    def fault(r, f, R):
        if not tally: tally['began'] = 1; [threading.Thread(target=reader, daemon=True).start() for _ in range(8)]
        if f != 'stutter': return older(r, f, R)
        some = R.sample(r.nodes, 2); dies = R.random() < .6; say(f, [x.name for x in some], 'and the first dies' * dies)
        for _ in range(10): [x.pause() for x in some]; time.sleep(R.uniform(.2, .7)); [x.resume() for x in some]; time.sleep(.15)
        if dies: some[0].pause(); time.sleep(.6); some[0].kill(); some[0].start()
        older(r, 'none', R)
    chaos.fault = fault; r.env['TROUPE_NODE_RETENTION_S'] = '2'; r.slow_disks(); env = callbacks.env
    wrong = chaos.run(r, env('NODES', 5), env('SEED', 1), env('SECS', 120), env('FAULTS', 'stutter,stutter,stutter,wipe,slow,kill,cut'), 60); go[0] = False
    say('old pages', tally, 'wrong', len(bad), bad[:5]); return wrong or bad

def held(r, control):
    """Prints how moves, stops, passivation and a drain treat an entity whose `onIdle` waits for an open subscription. It judges nothing."""
    import time
    a, b, c = r.load('Rest', 3)
    for w in 'watch', 'unwatched':
        for i in range(3): a('Rest.act', 'brief', f'{w}{i}', 'ping')
        for i in range(10, 30): a('Rest.act', 'k', f'{w}{i}', 'ping')
        time.sleep(8); say(w, 'passivated?', [a('Rest.act', 'brief', f'{w}{i}', 'where') for i in range(3)])
        say('move', [a('Rest.act', 'k', f'{w}{i}', 'move', 'n2') for i in range(10, 14)], 'stop', [a('Rest.act', 'k', f'{w}{i}', 'stop') for i in range(14, 18)])
    time.sleep(10); say('later', [a('Rest.act', 'brief', f'watch{i}', 'where') for i in range(3)])
    t = time.time(); c.term(); say('SIGTERM took', time.time() - t, [a('Rest.act', 'k', f'watch{i}', 'ping') for i in range(18, 24)]); say(a('Rest.counts'))
