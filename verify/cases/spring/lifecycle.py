"""Starts and stops of the application."""
import collections, json, os, random, threading, time
from rig.spring import case, get, nodes, start

@case(5, "lifecycle/Probes.java", traced=True)
def spring_job_loses_node(on):
    start(1, 2, 3, 4, 5, more=["--spring.threads.virtual.enabled=false"])  # Boot's default.
    assert get(2, "/later"); open("due8082", "w"); time.sleep(1 if on else 15)
    began = time.time(); nodes[2].terminate(); print("exit", nodes[2].wait(), "after", round(time.time() - began), "s")
    print(open("notes").read())
    print(wallets := [json.loads(get(1, "/wallets/" + w)) for w in ("async", "scheduled")])
    return any(w["lastOrder"] != 1 for w in wallets)

@case(3, "lifecycle/Probes.java", traced=True)
def spring_ready_too_soon(on):
    threading.Thread(target=start, args=(1,), kwargs=dict(more=["--troupe.await-ready=" + str(not on).lower()]), daemon=True).start()
    while not get(1, "/actuator/health/liveness"): time.sleep(.5); assert nodes[1].poll() is None
    time.sleep(5); print("readiness", ready := get(1, "/actuator/health/readiness"), "troupe", node := get(1, "/actuator/health/troupe"))
    return ready and not node

@case(3, "lifecycle/Probes.java", traced=True)
def spring_untyped(on):
    start(1, 2, 3, more=["--untyped=" + str(on).lower()])

@case(5, "lifecycle/Probes.java", traced=True)
def spring_slow_start(on):
    up = [1, 2, 3, 4, 5]; start(*up); going, taken, bad, slow = True, collections.Counter(), [], []
    def pay(w):
        while going:
            began = time.time()
            while not get(random.choice(up), f"/wallets/w{w}/deposits/{taken[w] + 1}?sum=1", "PUT"): time.sleep(.2)
            taken[w] += 1; get(random.choice(up), f"/wallets/new{w}-{taken[w]}")
            if time.time() - began > 4: slow.append((round(began % 1000), round(time.time() - began)))
            time.sleep(2 * random.random())
    payers = [threading.Thread(target=pay, args=(w,), daemon=True) for w in range(20)]; [p.start() for p in payers]; time.sleep(10)
    for i, how in ((2, "terminate"), (3, "kill")):
        up.remove(i); print(how, round(time.time() % 1000)); getattr(nodes[i], how)(); nodes[i].wait(); start(i, more=["--slow=25"]); up.append(i); time.sleep(10)
    going = False; [p.join() for p in payers]; time.sleep(10)
    bad += [(w, n, a) for w, n in taken.items() if (a := json.loads(get(1, f"/wallets/w{w}"))) != dict(available=n, pending=0, lastOrder=n)]
    print(sum(taken.values()), "deposits", bad[:5], slow)
    if "KEEP" in os.environ: open(os.environ["KEEP"] + ".metrics", "w").write(get(1, "/actuator/prometheus"))
    return bad

@case(5, "lifecycle/Probes.java", traced=True)
def spring_awaited_job_loses_node(on):
    start(1, 2, 3, 4, 5, more=["--spring.threads.virtual.enabled=false"] + [f"--spring.task.{k}.shutdown.await-termination{v}" for k in ("execution", "scheduling") for v in ("=" + str(on).lower(), "-period=60s")])
    assert get(2, "/later"); open("due8082", "w"); time.sleep(1)
    began = time.time(); nodes[2].terminate(); print("exit", nodes[2].wait(), "after", round(time.time() - began), "s")
    print(open("notes").read())
    print(wallets := [json.loads(get(1, "/wallets/" + w)) for w in ("async", "scheduled")])
    return any(w["lastOrder"] != 1 for w in wallets)

def stop_under_jobs(*options):
    """Nodes 1, 3 and 4 keep the wallets. Node 2 gets SIGTERM a second after its job of 12 s has begun."""
    start(1, 2, 3, 4, more=options)
    assert get(2, "/later"); time.sleep(1)
    began = time.time(); nodes[2].terminate(); print("exit", nodes[2].wait(), "after", round(time.time() - began), "s")
    print(open("notes").read())
    print(wallets := {w: json.loads(get(1, "/wallets/" + w)) for w in ["async"]})
    return [w for w in wallets if wallets[w]["lastOrder"] != 1]

@case(4, "lifecycle/Probes.java", "lifecycle/OwnExecutor.java")
def spring_virtual_job_loses_node(on):
    awaiting = [f"--spring.task.{use}.shutdown.await-termination{what}" for use in ("execution", "scheduling") for what in ("=true", "-period=60s")]
    return stop_under_jobs("--spring.threads.virtual.enabled=" + str(on).lower(), *awaiting)

@case(4, "lifecycle/Probes.java", "lifecycle/OwnExecutor.java")
def spring_own_executor_loses_node(on):
    return stop_under_jobs("--spring.threads.virtual.enabled=false", "--own-executor.awaits=" + ("yes" if on else "no"))
