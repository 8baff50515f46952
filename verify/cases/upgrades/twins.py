"""Random writes, one at a time, at places that hold two values, against a model. SEED comes from the environment."""
import collections, json, os, random, time
KINDS = "set count flag reg sets maps".split()
def probe(rig, all_to):
    R = random.Random(int(os.environ.get("SEED", 1))); model = collections.defaultdict(dict); story = collections.defaultdict(list); bad = set(); tally = collections.Counter(); rig.options = ["-Donly=none"]
    def ask(node, *words):
        process, lines, _ = rig.nodes[node]; print("twin", *words, file=process.stdin, flush=True); return lines.get(timeout=60)
    def plain(v): return sorted(v) if isinstance(v, (set, list)) else {k: plain(x) for k, x in v.items()} if isinstance(v, dict) else v
    def judge(node, t, kind, whos):
        want = plain(set(model[t, kind]) if kind == "set" else model[t, kind]); got = ask(node, t, kind, "read", "a0", 0, "a0", "-")
        got = got if got.startswith("threw") else plain(json.loads(got))
        if got != want and (t, kind) not in bad:
            bad.add((t, kind)); diff = set(got) ^ set(want) if kind == "set" else {k for k in {*got, *want} if got.get(k) != want.get(k)} if isinstance(got, dict) else got
            print("WRONG", t, kind, diff, "\n got ", got, "\n want", want, *("\n   " + s for s in story[t, kind] if any(f" {k[0]}" in s.split("|")[1] for k in diff)), flush=True)
        for k in [w + l for w in whos for l in ("0", "100")] if kind != "set" and (t, kind) not in bad else []:
            got = ask(node, t, kind, "at", k, 0, "a0", "-")
            if got.startswith("threw") or (plain(json.loads(got)) or None) != want.get(k): bad.add((t, kind)); print("WRONG AT", t, kind, k, got, want.get(k), flush=True)
    def step(whos, only_add=False):
        node = R.choice(list(rig.nodes)); build = rig.nodes[node][2]; t, kind = R.choice("kj"), R.choice(KINDS); old = build[3] == "1"
        key = lambda whos: R.choice(whos) + ("100" if old else R.choice(["0", "0", "100", "5"])); k, inner, n = key(whos), key("xy"), R.randrange(1, 1000)
        verb = "add" if only_add else R.choice(["add"] * 4 + ["remove"] + ["clear", "inner"] * (kind != "set")); same = len({x[2] for x in rig.nodes.values()}) == 1
        via = R.choice(["-", "e" + k[0]]) if same else "-"; got = ask(node, t, kind, verb, k, n, inner, via); tally[got[:60]] += 1
        story[t, kind].append(f"{node} {build} {via} {verb}| {k}| {n} {inner} {got[:90]}"); m = model[t, kind]
        if got != "0": return
        if verb == "add": m[k] = {"count": lambda: m.get(k, 0) + n, "reg": lambda: {n}, "sets": lambda: m.get(k, set()) | {inner}, "maps": lambda: {**m.get(k, {}), inner: m.get(k, {}).get(inner, 0) + n}}.get(kind, lambda: True)()
        elif verb == "inner" and kind in ("sets", "maps"):
            if k in m: m[k].discard(inner) if kind == "sets" else m[k].pop(inner, None); m[k] or m.pop(k)
        else: m.pop(k, None)
        if not old: judge(R.choice([x for x in rig.nodes if rig.nodes[x][2] == "new2"]), t, kind, k[0])
    all_to(*["old1"] * 3); [step("abcdefgh") for _ in range(500)]
    all_to(*["new1"] * 3); [step("efghijklmnop") for _ in range(600)]
    for whos in "aei", "bfj", "cgk", "abcdefghijk":
        all_to(*["new2"] * 3); [step(whos) for _ in range(500)]; print("round", whos, dict(tally), flush=True)
    all_to("new1", "new2", "new2"); [step("abcdlmn", True) for _ in range(200)]; time.sleep(20); all_to(*["new2"] * 3); [step("abcdlmn") for _ in range(500)]
    for t, kind in list(model): judge("n2", t, kind, "abcdefghijklmnop")
    print(dict(tally)); return bool(bad)
