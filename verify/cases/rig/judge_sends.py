"""Judges the record of Wire.java. Times are the machine's milliseconds."""
import collections as co
def tree(how, types, steps):
    """What a supervisor with a limit of two restarts must do."""
    up, known, out, restarts = set(range(4)), set(range(4)), [f'+{i}' for i in range(4)], 0
    for s in steps:
        out.append(s)
        if s == 'S': return out + [f'-{j}' for j in sorted(up, reverse=True)]
        i = int(s[1]); out.append(f'-{i}'); up.discard(i)
        if types[i] == '2': known.discard(i)
        if types[i] == '0' or types[i] == '1' and s[0] == 'F':
            restarts += 1
            if restarts > 2: return out + [f'-{j}' for j in sorted(up, reverse=True)] + ['X']
            group = {j for j in known if j == i or how == 'ONE_FOR_ALL' or how == 'REST_FOR_ONE' and j > i}
            out += [f'-{j}' for j in sorted(group & up, reverse=True)]; up -= group; known -= {j for j in group if types[j] == '2'}
            out += [f'+{j}' for j in sorted(group & known)]; up |= group & known
    return out
def check(r, gentle):
    W = co.defaultdict(list); bad = co.defaultdict(list); note = co.defaultdict(list)
    for _, _, e in r.events:
        if e[:2] == 'W ': _, t, jvm, kind, *rest = e.split(); W[kind].append((int(t), int(jvm), *rest))
    died = lambda j: r.died.get(j, 1e18)
    def awake(j, a, b): return b - a - sum(max(0, min(b, y) - max(a, x)) for p, x, y in r.pauses if p == j)
    def by(kind):
        d = co.defaultdict(list)
        for e in W[kind]: d[e[2]].append(e)
        return d
    for e in W['WRONG']: bad[e[2]].append(e)
    sig, far, end = by('SIG'), by('FAR'), by('END')
    for e in W['JUMP']:
        if int(e[5]) <= int(e[4]) or e[7] != 'true': bad['P1 order'].append(e)
        elif e[6] == '0': bad['P1 hole before a signal'].append((e, sig[e[2]]))
    for t, j, i in W['NEAR']:
        mine = [s for s in sig[i] if s[3] == 'false']
        if not far[i] or far[i][0][0] > t: bad['NET-5'].append(i); continue
        over = max(t, min([died(far[i][0][1])] + [e[0] for e in end[i]])); kinds = sorted(s[4] for s in mine)
        if len(set(kinds)) < len(kinds) or 'cancelled' in kinds or len(sig[i]) - len(mine) > 1: bad['P2 twice'].append(sig[i])
        if kinds != ['down', 'exit'] and awake(j, over, died(j)) > 8000: bad['P2 never'].append((t, j, i, mine))
        for s in mine:
            if awake(j, over, s[0]) > 5000: bad['P2 late'].append((s, over))
            if 'connection' in s[5].lower():
                if gentle: bad['NET-1'].append(s)
            elif not end[i]:
                if died(far[i][0][1]) > s[0] + 30000: bad['PRO-2'].append(s)
            elif ['normal', i, i, 'killed'][int(end[i][0][3])] not in s[5].lower(): bad['PRO-2'].append((s, end[i]))
            elif s[6] != end[i][0][4]: bad['PRO-1'].append((s, end[i]))
    for q, es in by('ASKED').items():
        if len(es) > 1 or es[0][3] not in ('-', q): bad['PRO-8'].append(es)
    got, back, told, gone = by('GOT'), by('BACK'), by('TOLD'), by('GONE')
    for i, es in got.items():
        ns = [int(e[3]) for e in es]
        if len(set(ns)) < len(ns) or set(ns) & {int(b[3]) for b in back[i]}: bad['NAM-6 twice'].append((es, back[i]))
        for run in {e[4] for e in es}:
            if (v := [int(e[3]) for e in es if e[4] == run]) != sorted(v): bad['NAM-6 order'].append(es)
            elif v != list(range(v[0], v[-1] + 1)) and v[0] == 1 and not gone[i]: note['NAM-8 hole'].append((es, back[i], told[i]))
        for g in gone[i]:
            if g[3].lower() in ('normal', 'killed') and any(e[4] == g[4] and e[0] > g[0] for e in es): bad['PRO-1 by name'].append((g, es))
    for t, j, i, n, waits, box in W['MAILED']:
        lost = set(range(1, int(n) + 1)) - {int(e[3]) for e in got[i]}
        if lost and gentle: bad['NAM-10'].append((t, i, lost, waits, back[i], told[i]))
        lost -= {int(b[3]) for b in back[i]}
        if lost and waits == 'true':
            if not any(int(e[4]) >= max(lost) for e in told[i]): bad['NAM-6 silent'].append((t, i, box, lost, told[i]))
            elif all('normal' in e[3].lower() or 'moved' in e[3].lower() for e in told[i]): note['NAM-10 lost, and told only of orderly ends'].append((t, i, box, lost, told[i]))
    for e in W['REG']:
        if awake(e[1], int(e[3]), e[0]) > 5500: bad['NAM-1'].append(e)
    holds = by('HOLDS')
    for desk, ts in by('TOKEN').items():
        for a in ts:
            bad['NAM-4'] += [(a, b) for b in ts if b is not a and (b[3] == a[3] or int(b[4]) > a[0] and int(b[3]) < int(a[3]))]
            bad['P3'] += [(a, h) for h in holds[desk] if int(h[3]) < int(a[3]) and int(h[4]) > a[0]]
    for e in W['TREE']:
        log = e[4].split(',')
        if log != (want := tree(e[2], e[3], [s for s in log if s[0] in 'FQS'])): bad['SUP-1/2'].append((e, ','.join(want)))
    adding, add, removing, remove = [{e[3]: e for e in W[k]} for k in ('ADDING', 'ADD', 'REMOVING', 'REMOVE')]
    for e in W['ADD'] + W['REMOVE']:
        if awake(e[1], int(e[5]), e[0]) > 5500: bad['STA-1'].append(e)
    for t, j, k, t0, v in W['READ']:
        v = set(v.split(',')) - {'-', ''}; t0 = int(t0)
        for x in v:
            if x not in adding or x in add and add[x][4] == 'Refused': bad['STA-2'].append((t, x))
            if x in remove and remove[x][4][0] == 'A' and remove[x][0] < t0: bad['STA-4'].append((t, j, add[x], remove[x]))
        bad['P4/STA-13'] += [(t0, t, j, e) for x, e in add.items() if e[2] == k and e[4][0] == 'A' and e[0] < t0 and x not in v and (x not in removing or removing[x][0] > t or x in remove and remove[x][4] == 'Refused')]
    counting, count = by('COUNTING'), by('COUNT')
    for t, j, k, t0, v in W['SUM']:
        lo = sum(e[3][0] == 'A' and e[0] < int(t0) for e in count[k]); hi = sum(e[0] <= t for e in counting[k]) - sum(e[3][0] == 'R' and e[0] <= t for e in count[k])
        if not lo <= int(v) <= hi: bad['STA-2/3/13 counter'].append((t, j, k, lo, v, hi))
    running = co.Counter(x for e in W['RUNNING'] for x in e[2].split(',') if x not in ('-', ''))
    bad['NAM-9'] = [x for x, c in running.items() if c > 1]
    bad['NAM-11 down'] = [e for e in W['LIVES'] if e[2] not in running]; bad['NAM-11 up'] = [e for e in W['STOPPED'] if e[2] in running]
    note['ran again after its own stop'] = [(e, died(e[1]) - e[0]) for e in W['QUIT'] if e[2] in running]
    live = {x for e in W['PRESENT'] for x in e[2].split(',')} | {''}
    bad['STA-11'] = [(e[1], d) for e in W['PRESENT'] if (d := (set(e[3].split(',')) | {''}) ^ live)]
    print({k: len(v) for k, v in W.items()}); print('signals', co.Counter(s[5][:8] for s in W['SIG']).most_common(6))
    for label, d in ('NOTE', note), ('BAD', bad):
        for k, v in d.items():
            if v: print(label, k, len(v), str(v[:3])[:1200])
    return any(bad.values())
