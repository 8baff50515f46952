"""Keys, restores and retention while clocks step."""
import os, shutil, subprocess, threading, time
from rig.clocks import case


@case(3)
def large_handlers(rig, on):
    """Handlers that publish 300 KB. Control: 200 KB."""
    rig.start(*rig.names, heap=2000)
    ids, size = rig.owned_by("n2", 20), 300 if on else 200
    for it in ids:
        rig.ask("n1", f"batch {it} {size},0", True)
    side = rig.raw("n1", f"batches {size},1000 " + " ".join(ids[:12]))
    rig.say(f"12 entities, each busy for 1 s: {side}")
    for it in ids:
        rig.ask("n1", f"count {it}", True)
    nested = rig.raw("n1", f"batch {ids[12]} {size},{ids[13]}")
    rig.say(f"one entity calls another: {nested}")
    for it in ids[12:14]:
        rig.ask("n1", f"count {it}")
    return nested != "done"


@case(3)
def unrelated_join(rig, on):
    rig.start(*rig.names)
    rig.ask("n1", "count a")
    answer = rig.ask("n1", f"slow a {6 if on else 3}")
    rig.stop(*rig.names)
    rig.start(*rig.names)
    rig.ask("n1", "count a")
    return answer != "saved"


@case(3)
def stale_keys(rig, on):
    """Rooms are busy at different times, and then all is quiet. Control: no restart."""
    rig.start(*rig.names, heap=128)
    ids = rig.owned_by("n2", 18, "r")
    for turn in range(3):
        for it in ids[5 * turn:5 * turn + 5]:
            rig.say(f"{it}: {rig.raw('n2', f'flood {it} 60000')} accepted")
        time.sleep(80)
    assert rig.raw("n1", f"book {ids[15]} before").startswith("Accepted")
    if on:
        rig.stop(*rig.names, signal=15)
        rig.start(*rig.names, heap=128)
    rig.say(" ".join(rig.ask("n1", f"where {it}", True) for it in ids))
    rig.status("n1")
    began, last = time.time(), 0
    for i in range(25):
        answers = [rig.raw("n1", f"book {it} after{i}").split()[0] for it in (ids[0], *ids[15:])]
        rig.say(str(answers))
        if set(answers) == {"Accepted"}:
            break
        last = time.time() - began
        time.sleep(5)
    return last > 20


@case(3)
def restores(rig, on):
    """Two restores from backups. OLD=checkout writes the first folders. Control: plain restarts."""
    rig.start(*rig.names, code=os.environ.get("OLD"))
    sizes = {"o1": 0, "t1": 0, "o2": 100_000, "t2": 100_000, "o3": 0, "t3": 0}
    kept, lost, faults = {it: [] for it in sizes}, {it: [] for it in sizes}, {}
    def post(it, text):
        return text + "@" + rig.ask("n1", f"post {it} {text} {sizes[it]}", True).split()[1]
    def fault(kind, text):
        faults[kind] = faults.get(kind, 0) + 1
        faults[kind] > 3 or print(kind, text, flush=True)
    for era in range(3):
        for it in sizes:
            rig.ask("n1", f"head {it}", True)
            if it[1] != "3" or era == 0:
                kept[it] += [post(it, f"m{era}{i}") for i in range(4)]
        if era == 2:
            break
        time.sleep(3)
        rig.stop(*rig.names, signal=15)
        subprocess.run(["cp", "-a", rig.out + "/c", rig.out + "/backup"], check=True)
        if on:
            rig.start(*rig.names)
            for it in sizes:
                lost[it].append(([post(it, f"x{era}{i}") for i in range(6)][-1], len(kept[it])))
            rig.stop(*rig.names)
            shutil.rmtree(rig.out + "/c")
            os.rename(rig.out + "/backup", rig.out + "/c")
            for name in rig.names:
                file = f"{rig.out}/c/{name}/troupe.properties"
                lines = [it for it in open(file) if not it.startswith("cluster")]
                open(file, "w").write("".join(lines) + f"\ncluster=restored{era}\n")
                subprocess.run([rig.checkout + "/bin/troupe", "restore", "-c", file], check=True, capture_output=True)
        rig.start(*rig.names)
        rig.say(f"era {era + 1}")
    for name in rig.names:
        rig.ask(name, "export all", True)
    for it, all in kept.items():
        places = [(m.split("@")[1], i + 1) for i, m in enumerate(all) if i % 2] + [(m.split("@")[1], n) for m, n in lost[it]]
        for limit, low in [("-", 0)] + places:
            for count in (1, 3, 100):
                got = rig.ask("n2", f"history {it} - {count} {limit}", True).split()
                if got != all[low:]:
                    fault("history", f"{it} {count} {limit}: {got}")
            for start, had in places:
                events = rig.ask("n3", f"replay {it} {start} {limit}", True).split()
                got, want = [e for e in events if e[0] in "mx"], all[max(had, low):]
                if got != want or "STUCK" in events:
                    kind = "stuck" if "STUCK" in events else "leak" if set(got) - set(all[low:]) else "missing" if set(want) - set(got) else "repeats"
                    fault(kind, f"{it} after {start} (has {had}), notBefore {limit} ({low}): {[e.split('@')[0] for e in events]}")
    exported = " ".join(rig.ask(name, "exported all", True) for name in rig.names).split()
    for it, all in kept.items():
        got = [e[3:] for e in exported if e[:2] == it]
        if got != all:
            fault("export", f"{it}: {got}")
    rig.say(str(faults))
    return bool(faults)


@case(3)
def stamp_ahead(rig, on):
    """One clock is a day ahead for 2 s. Topics keep 1 MiB, and disks take 20. Control: no step."""
    for name in rig.names:
        open(f"{rig.out}/c/{name}/troupe.properties", "a").write("\nlog-disk-mb=20\n")
    rig.start(*rig.names, bytes=1 << 20)
    [it] = rig.owned_by("n2")
    rig.ask("n1", f"book {it} first")
    time.sleep(3)
    rig.shift("n2", 86400 * on)
    rig.ask("n1", f"book {it} second")
    time.sleep(2)
    rig.shift("n2", 0)
    for _ in range(150):
        rig.ask("n1", f"batch {it} 200,0", True)
    time.sleep(110)
    kept = rig.ask("n1", f"history {it} - 1000 -", True).split()
    rig.say(f"{len(kept)} KB are kept; the oldest is {kept[0][:6]}")
    answers = [rig.raw("n1", f"book r{i} new").split()[0] for i in range(6)]
    rig.say(f"posts to other topics: {answers}")
    rig.status("n1")
    return len(kept) > 5000


@case(5)
def chaos(rig, on):
    """Keyed bookings with retries for 50 s, under kills, pauses and clock steps."""
    import random
    rig.start(*rig.names)
    ids, over = [f"{k}{i}" for k in "ar" for i in range(10)], threading.Event()
    def faults():
        try:
            until = time.time() + 150
            while time.time() < until:
                name, what = random.choice(rig.names[1:]), random.choice(["kill", "term", "pause"])
                rig.shift(name, random.choice([-200000, 200000, -70, 70]))
                time.sleep(3)
                rig.say(what)
                if what == "pause":
                    rig.nodes[name][0].send_signal(19); time.sleep(random.choice([2, 7, 15])); rig.nodes[name][0].send_signal(18)
                else:
                    rig.stop(name, signal=9 if what == "kill" else 15); time.sleep(3); rig.start(name)
                time.sleep(2); rig.shift(name, 0); time.sleep(6)
        finally:
            over.set()
    threading.Thread(target=faults, daemon=True).start()
    tried, accepted, bad = [], {}, []
    while not over.is_set():
        young = [k for k, t in tried if time.time() - t < 50]
        new = [f"{it}:k{len(tried)}" for it in ids[:20]]
        ids.append(f"rnew{len(tried)}")
        new.append(ids[-1] + ":only")
        tried += [(k, time.time()) for k in new]
        keys = new + young[:20] + random.sample(young, min(20, len(young)))
        for key, receipt in zip(keys, rig.raw("n1", "books " + " ".join(keys)).split(";")):
            if receipt.startswith("Accepted") and accepted.setdefault(key, receipt.split()[1]) != receipt.split()[1]:
                bad.append(("moved", key))
        time.sleep(.1)
    for it in ids:
        stored = [m.split("@") for m in rig.ask("n1", f"history {it} - 1000 -", True).split()]
        at = dict(stored)
        bad += [("twice", it)] * (len(stored) - len(at)) + [("lost", k) for k, p in accepted.items() if k.split(":")[0] == it and at.get(k.split(":")[1]) != p]
        if it[0] == "a" and int(rig.ask("n1", f"count {it}", True)) != len(stored):
            bad.append(("count", it))
    rig.say(f"{len(tried)} keys, {len(accepted)} accepted, {len(bad)} faults {bad[:8]}")
    return bool(bad)
