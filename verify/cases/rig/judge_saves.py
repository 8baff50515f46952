import bisect, collections as co, itertools
def check(r, H, zero, living):
    bad = co.defaultdict(list); x = r.nodes[0]; E = [e.split() for _, _, e in r.events]; logs = {}
    rang = {e[3] for e in E if e[0] == 'RANG'}
    print(co.Counter(' '.join(e)[:150] for e in E if e[0] == 'ODD').most_common(6))
    for e in E:
        if e[0] == 'BAD': bad[e[1]].append(' '.join(e[2:]))
        if e[0] == 'RANG' and (e[4] != 'true' or int(e[5]) < 0): bad['reminder twice or early'].append(e)
    for key in zero:
        log, before, more = [], '-', 'true'
        while more == 'true':
            _, more, *page = x.ok('history', *key, before, 1000, '-').split(); log = page + log
            if page: before = page[0].split('=')[0]
        logs[key] = log; ops = [m.split(':')[1] for m in log]
        if [m.split('=')[0] for m in log] != [zero[key][:-1] + str(i + 1) for i in range(len(log))]: bad['holes'].append((key, log[:2]))
        bad['twice'] += [(key, o) for o, c in co.Counter(ops).items() if c > 1]; bad['thrown'] += [(key, o) for o in ops if o[0] == 'F']
        if key[0][0] == 'a':
            v = x.ok('call', *key, 'read', '-', 0).split()
            if v[1:3] != [str(len(log)), ops[-1]] or any(m.split('=')[1].split(':')[0] != str(i + 1) for i, m in enumerate(log)): bad['not atomic'].append((key, v, log[-1]))
    seen = co.defaultdict(list); value = {}
    for t0, t1, w, v in H:
        if not v.startswith('ok'): continue
        key, v = w[1:3], v.split(); log = logs.get(key)
        if w[0] == 'call':
            n = int(v[1])
            for m, o in ((n, v[2]), (n - 1, v[3])):
                if value.setdefault((key, m), o) != o or o[0] == 'F' or log and m > 0 and not (log[m - 1:m] or [''])[0].endswith(':' + o): bad['two values'].append((t0, w, v))
            if w[3] == 'remind' and w[4] not in rang: bad['never rang'].append((t0, w, v))
        elif w[0] == 'history':
            n = int(v[-1].split('=')[0].split('-')[1]) if v[2:] else 0
            if v[2:] != log[n - len(v[2:]):n] or (v[1] == 'true') != (n > len(v[2:])): bad['history'].append((t0, w, v[:4]))
        else:
            n = int(v[1].split('-')[1]); m = (log[n - 1:n] or [''])[0]
            if not m.startswith(v[1] + '=') or w[0] == 'publish' and not m.endswith(':' + w[3]): bad['lost'].append((t0, w, v, m))
        seen[key].append((t1, t0, n, w, v))
    for key, s in seen.items():
        s.sort(); ends = [o[0] for o in s]; top = list(itertools.accumulate((o[2] for o in s), max))
        for t1, t0, n, w, v in s:
            j = bisect.bisect_left(ends, t0)
            if j and n < top[j - 1] and not (w[0] == 'publish' and v[2] == 'true'): bad['stale ' + w[0]].append((t0, t1, w, v[:5], top[j - 1]))
        if key[0][0] in 'wna':
            v = x.ok('call', *key, 'read', '-', 0).split()
            if int(v[1]) < top[-1] or v[5] != '0': bad['final'].append((key, v, top[-1]))
    at = co.Counter()
    for e in E:
        if e[0] == 'X': e = ['S', 'X'] + e[1:]
        if e[0] != 'S': continue
        key = tuple(e[2:4]); who = (e[1], key)
        if e[4] == 'G': bad['gap'].append(e)
        if e[4] == 'P':
            n = int(e[5].split('-')[1])
            if logs[key][n - 1:n] != [e[5] + '=' + e[6]]: bad['phantom'].append(e)
            if n > at[who] + 1 or n <= at[who] and e[1] != 'X': bad['order'].append((e, at[who]))
            at[who] = max(n, at[who])
    for key, log in logs.items():
        bad['behind'] += [(p, key, at[str(p), key], len(log)) for p in ['X'] + living * (int(key[1]) % 2) if at[str(p), key] != len(log)]
    print(len(H), 'requests', co.Counter((w[0], v[:2]) for _, _, w, v in H).most_common(), len(rang), 'reminders', len(E), 'events')
    for k, v in bad.items():
        if v: print('BAD', k, len(v), v[:4])
    return any(bad.values())
