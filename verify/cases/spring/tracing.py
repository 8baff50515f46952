"""Traces, and beans that stop hooks use."""
import collections, json, random, re, socketserver, threading, time
from rig import sh
from rig.spring import case, get, nodes, notes, start

@case(3, "tracing/Probes.java", "tracing/Flusher.java", traced=True, needs=["org.springframework.boot:spring-boot-starter-data-redis"])
def spring_on_stop_cannot_use_beans(on):
    class Redis(socketserver.StreamRequestHandler):  # It stands in for one, and says OK.
        def handle(self):
            while head := self.rfile.readline():
                words = [self.rfile.read(int(self.rfile.readline()[1:]) + 2).strip() for _ in range(int(head[1:]))]
                self.wfile.write({b"HELLO": b"-ERR unknown command 'HELLO'", b"PING": b"+PONG"}.get(words[0], b"+OK") + b"\r\n")
    socketserver.ThreadingTCPServer.daemon_threads = True
    threading.Thread(target=socketserver.ThreadingTCPServer(("127.0.0.1", 6379), Redis).serve_forever, daemon=True).start()
    start(1, 2, 3); on or get(2, "/fault?is=plain")
    some = (2,)
    for i in some: nodes[i].terminate()
    for i in some: nodes[i].wait()
    print(*(said := [" ".join(n) for n in notes() if "flushed" in n[0]]), sep="\n"); assert said
    return any(s.startswith("un") for s in said)

@case(3, "tracing/Probes.java", traced=True)
def trace_handler_loses_messages(on):
    start(1, 2, 3); bad = False
    for k, fault in enumerate(f"troupe.handle:{w}:{t}" for w in ("start", "stop") for t in (("checked", "error") if on else ("runtime",))):
        assert get(2, f"/host?id=a{k}") and get(2, "/fault?is=" + fault) and get(1, f"/send?id=a{k}&what=m{k}")
        time.sleep(3); get(2, "/fault?is="); time.sleep(3)
        handled = sum(n[0] == f"m{k}" for n in notes()); bad |= handled < 20
        print(fault, "handled", handled, "of 20")
    return bad

@case(3, "tracing/Probes.java", traced=True)
def trace_follows(on):
    start(1, 2, 3); assert get(2, "/host?id=a"); time.sleep(4); bad = False
    print(get(1, "/actuator/health"), len(re.findall("(?m)^troupe", get(1, "/actuator/prometheus") or "")), "meters")
    for i, fault in ((1, ""), (2, ""), (1, "troupe.handle:open:runtime"), (1, "troupe.handle:close:runtime")):
        if fault: get(2, "/fault?is=" + fault); get(1, "/send?id=a&what=m"); time.sleep(1); get(2, "/fault?is=")
        open("notes", "w"); trace = get(i, "/all?id=a"); time.sleep(2)
        wrong = [n for n in notes() if n[0] != "host" and n[1:] != (["null", "null"] if n[0] == "timer" else [trace, "ada"])]
        print(i, fault, trace, len(notes()), wrong); bad |= bool(wrong) or len(notes()) < 15
    return bad

@case(5, "tracing/Probes.java", traced=True)
def spring_partition(on):
    every, nft = range(1, 6), lambda text: sh("nft", "-f", "-", input=text)
    nft("table ip t { set cut { type mark; }; chain o { type filter hook output priority 0; %s }; chain i { type filter hook input priority 0; ct mark @cut drop; }; }"
        % " ".join(f"meta skgid {5000 + a} tcp dport {7400 + b} ct mark set {10 * a + b};" for a in every for b in every))
    cut = lambda *some: nft("add element ip t cut { %s }" % ",".join(f"{a}{b},{b}{a}" for a in some for b in every if b not in some))
    start(*every); going, taken, bad = True, collections.Counter(), []
    def pay(w):
        while going:
            while not get(random.choice(every), f"/wallets/w{w}/deposits/{taken[w] + 1}?sum=1", "PUT"): time.sleep(.2)
            taken[w] += 1
            if (a := get(random.choice(every), f"/wallets/w{w}")) and (a := json.loads(a))["available"] + a["pending"] != taken[w]: bad.append((w, taken[w], a))
            time.sleep(random.random())
    payers = [threading.Thread(target=pay, args=(w,), daemon=True) for w in range(40)]; [p.start() for p in payers]
    for some, term in (((1, 2), None), ((3,), 3), ((4, 5), 4), ((1, 5), 2)):
        time.sleep(10); cut(*some); time.sleep(12); print("cut", some, get(some[0], "/actuator/health"), flush=True)
        if term:
            began = time.time(); nodes[term].terminate(); print("exit", nodes[term].wait(), "after", took := round(time.time() - began), flush=True)
            if took > 120: bad.append(("slow exit", took))
        nft("flush set ip t cut")
        if term: start(term)
    going = False; [p.join() for p in payers]; time.sleep(20)
    bad += [(w, n, a) for w, n in taken.items() if (a := json.loads(get(1, f"/wallets/w{w}"))) != dict(available=n, pending=0, lastOrder=n)]
    print(sum(taken.values()), "deposits", bad[:5])
    return bad
