"""Judges the record of Deeds.java and News.java, and lists what the loads found themselves."""
import bisect, collections as co, itertools
def position(s): e, n = s.split('-'); return e, int(n)
def check(r, gentle, quiet):
    W = co.defaultdict(list); bad = co.defaultdict(list); odd = co.Counter()
    for _, _, e in r.events:
        if e[:2] == 'W ': _, t, jvm, kind, *rest = e.split(); W[kind].append((int(t), int(jvm), *rest))
        elif e[:3] == 'BAD': bad[e[4:].split(' n')[0]].append(e)
        elif e[:3] == 'ODD': odd[e[:200]] += 1
    def awake(j, a, b): return b - a - sum(max(0, min(b, y) - max(a, x)) for p, x, y in r.pauses if p == j)
    def by(kind):
        d = co.defaultdict(list)
        for e in W[kind]: d[e[2]].append(e)
        return d
    acks, thrown = by('ACK'), {e[3] for e in W['THROWN']}
    for me, sees in by('SEES').items():
        sure = sorted(sees + acks[me]); ops = {}; ts = [e[0] for e in sure]; top = list(itertools.accumulate(sure, lambda a, b: max(a, b, key=lambda e: int(e[3]))))
        for e in sure:
            if ops.setdefault(e[3], e)[4] != e[4]: bad['SVD-1/4 two values'].append((ops[e[3]], e))
            if e[4] in thrown: bad['SVD-2 thrown'].append(e)
        for e in sees:
            if (j := bisect.bisect_left(ts, int(e[5]))) and int(top[j - 1][3]) > int(e[3]) and awake(e[1], e[0] - 500, e[0]) == 500: bad['SVD-1 stale'].append((top[j - 1], e))
    bad['SVD-9 rang only when asked'] = [e for e in W['RANG'] if e[0] > quiet]
    late = sorted(int(e[3]) for e in W['RANG']); print('reminders late by', late[len(late) // 2:][:1], late[-5:])
    heard, said, places, heads = by('HEARD'), {}, co.defaultdict(set), {e[2]: position(e[3]) for e in W['HEAD']}
    def place(topic, at, op):
        places[op, at[0]].add(at[1])
        if said.setdefault((topic, at), op) != op: bad['TOP-1/6 two at a position'].append((topic, at, op))
    for s in W['FROM']:
        t, j, me, topic, at, limit, life, _ = s; at, limit = [None if p == 'null' else position(p) for p in (at, limit)]; state = 'S'; sure = gentle or topic[0] == 'd'; behind = at and limit and (at[0] != limit[0] or at[1] < limit[1])
        for e in heard[me]:
            k = e[4]; p = k != 'S' and position(e[5])
            if k == 'P':
                place(topic, p, e[6])
                if (p[0], p[1] - 1) != at and not (behind and (p[0], p[1] - 1) == limit): bad['TOP-1/8/12 order'].append((s, at, e))
                if limit and p[0] == limit[0] and p[1] <= limit[1]: bad['TOP-9'].append((s, e))
            if k == 'G' and sure and not behind: bad['TOP-4/DUR-3 gap'].append((s, at, e))
            if k == 'L' and at and at != p and not (behind and p == limit): bad['TOP-1 live'].append((s, at, e))
            if k in 'LS': state = k
            if p: at, behind = p, False
        if life == '0' and j not in r.died and (state != 'L' or at != heads[topic]): bad['TOP-3/12 behind'].append((s, state, at, heads[topic]))
    published = set(said.values())
    for op, es in by('RECEIPT').items():
        for e in es:
            if e[5] == 'Accepted': place(e[3], position(e[6]), op)
            if awake(e[1], int(e[4]), e[0]) > 4500: bad['TOP-6 late'].append(e)
        if op in published and all(e[5] in ('Rejected', 'Overloaded') for e in es): bad['TOP-6 refused'].append(es)
        if (gentle or es[0][3][0] == 'd') and any(a[5] == 'Accepted' and b[5] == 'Rejected' for a, b in itertools.combinations(es, 2)): bad['TOP-7 rejected'].append(es)
    bad['TOP-7'] = [x for x in places.items() if len(x[1]) > 1]
    print({k: len(v) for k, v in W.items()}, odd.most_common(5))
    for k, v in bad.items():
        if v: print('BAD', k, len(v), *[str(x)[:1100] for x in v[:3]], sep='\n   ')
    return any(bad.values())
