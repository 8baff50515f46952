"""Jobs of executors and schedulers while their node stops."""
import os, time
from rig.spring import case, get, nodes, notes, start, wallet

def stop_under_jobs(*options):
    """Nodes 1, 3 and 4 keep the wallets. Node 2 gets SIGTERM 3 s after its jobs have begun. Gives the jobs that began and did not end well."""
    open("notes", "w").close(); start(*([2] if nodes else [1, 2, 3, 4]), of_node_2=options); open("go", "w").close()
    assert get(2, "/later"); time.sleep(3)
    began = time.time(); nodes[2].terminate(); print(*options, "\n  exit", nodes[2].wait(), "after", round(time.time() - began, 1), "s"); os.remove("go")
    for at, *rest in notes()[-4:]: print("  ", round(int(at) / 1000 - began, 2), *rest)
    lost = [w for _, what, w in notes() if what == "began" and wallet(w)["lastOrder"] != 1]
    print("  charged and not credited:", lost, flush=True)
    return lost
POOLS = "--spring.threads.virtual.enabled=false"
AWAITING = [f"--spring.task.{use}.shutdown.await-termination{what}" for use in ("execution", "scheduling") for what in ("=true", "-period=20s")]

@case(4, "Work.java")
def spring_async_scheduled_loses_node(on):
    """An @Async @Scheduled method runs each second. Its jobs take 1.5 s, or in the control 0.3 s."""
    return [w for _ in range(2) for w in stop_under_jobs(POOLS, f"--job.fanned={1500 if on else 300}", *AWAITING)]

@case(4, "Work.java")
def spring_late_handover_loses_node(on):
    """A @Scheduled run takes 12 s, and then hands a job of 1 s to the executor. That waits 4 s for its jobs, or in the control 20 s. The scheduler waits 20 s."""
    limits = [o.replace("execution.shutdown.await-termination-period=20s", "execution.shutdown.await-termination-period=4s") if on else o for o in AWAITING]
    return [w for threads in ([POOLS], [], [POOLS]) for w in stop_under_jobs(*threads, "--batch=12000", "--job.async=1000", *limits)]

@case(4, "Work.java")
def spring_others(on):
    return [w for options in ([POOLS, "--job.fanned=1500", *AWAITING[:2]], ["--job.fanned=1500", *AWAITING], [POOLS, "--job.rate=1500", *AWAITING], ["--job.delay=2000", *AWAITING], [POOLS, "--job.fanned=1500"]) for w in stop_under_jobs(*options)]

@case(4, "Work.java")
def spring_periodic_job_loses_node(on):
    return [w for job in ("delay=2000", "rate=1500") for w in stop_under_jobs(POOLS, "--job." + job, *(AWAITING if on else []))]

@case(4, "Work.java")
def spring_limit_alone_loses_node(on):
    return stop_under_jobs(POOLS, "--job.async=48000", "--own=" + ("running" if on else "all"))

@case(4, "Work.java")
def spring_other_jobs(on):
    return [w for options in (["--job.async=12000"], [POOLS, "--own=all", "--job.async=12000"], ["--job.rate=1500", "--job.delay=2000"], [POOLS, "--cron=*/5 * * * * *", "--job.cron=1000"]) for w in stop_under_jobs(*options, *AWAITING)]
