"""Deposits through a long partition."""
import collections, json, random, threading, time
from rig import sh
from rig.spring import case, get, nodes, start

nft = lambda text: sh("nft", "-f", "-", input=text)
cut = lambda some, others: nft("add element ip t cut { %s }" % ",".join(f"{a}{b},{b}{a}" for a in some for b in others))
heal = lambda: nft("flush set ip t cut")

@case(5)
def spring_in_a_partition(on):
    """Deposits go through all nodes. Nodes 4 and 5 are cut off until they are removed, and node 5 gets SIGTERM in that cut."""
    marks = " ".join(f"meta skgid {5000 + a} tcp dport {7400 + b} ct mark set {a}{b};" for a in range(1, 6) for b in range(1, 6))
    nft("table ip t { set cut { type mark; }; chain o { type filter hook output priority 0; %s }; chain i { type filter hook input priority 0; ct mark @cut drop; }; }" % marks)
    start(1, 2, 3, 4, 5); done, bad, t0, over = collections.Counter(), [], time.time(), threading.Event()
    say = lambda *a: print(round(time.time() - t0), *a, flush=True)
    def pay(w):
        while not over.is_set():
            while not get(random.randint(1, 5), f"/wallets/w{w}/deposits/{done[w] + 1}?sum=1", "PUT"): time.sleep(.2)
            done[w] += 1
            if (seen := get(random.randint(1, 5), f"/wallets/w{w}")) and (it := json.loads(seen))["available"] + it["pending"] != done[w]: bad.append((w, done[w], it))
            time.sleep(.5)
    payers = [threading.Thread(target=pay, args=[w], daemon=True) for w in range(40)]; [p.start() for p in payers]
    look = lambda: say(sum(done.values()), [(nodes[i].poll(), bool(get(i, "/actuator/health/readiness")), bool(get(i, "/actuator/health/liveness"))) for i in nodes])
    time.sleep(10); look()
    if on: cut([4, 5], [1, 2, 3])
    time.sleep(8); look(); began = time.time(); nodes[5].terminate()
    while nodes[5].poll() is None and time.time() < began + 150: time.sleep(1); int(time.time()) % 15 or look()
    say("node 5 exits with", nodes[5].poll(), "after", round(time.time() - began))
    if time.time() - began > 120: bad.append("slow exit")
    time.sleep(max(0, began + 75 - time.time())); look(); heal(); time.sleep(15); look()
    start(*[i for i in nodes if nodes[i].poll() is not None]); time.sleep(10); look(); over.set(); [p.join(60) for p in payers]; time.sleep(12)
    for w in range(40):
        for i in nodes:
            if (it := json.loads(get(i, f"/wallets/w{w}") or "null")) != {"available": done[w], "pending": 0, "lastOrder": done[w]}: bad.append((i, w, done[w], it))
    say(bad[:10])
    return bad
