#!/usr/bin/env python3
"""Runs a command while a neighbour takes a share of some cores, as a busy host takes them from a virtual machine.

    neighbour.py --share 0.1 --cpus 0-31 COMMAND...              a tenth of each core
    neighbour.py --share 0.5 --cpus 0-7 --cpus 8-15 COMMAND...   half of one group's cores, and the next group's after 20 s

Each core is taken by itself, at random times, for 10 to 30 ms. The neighbour has a real-time priority, so no niceness
pushes it aside, and it needs CAP_SYS_NICE. Linux books its time as `nice`, which the benchmark's audit counts as idle, so
it excuses nothing. It is kinder than a host in one way: the kernel sees it, and may move a waiting thread to another core.
The exit status is the command's, or 2 if the neighbour cannot run.
"""
import argparse
import os
import random
import signal
import subprocess
import sys
import time

BURST_SECONDS = 0.01, 0.03
LARGEST_SHARE = 0.9


def cores_in(text):
    """The cores in a list such as 0-3,8."""
    ranges = [[int(end) for end in part.split("-")] for part in text.split(",")]
    return [core for ends in ranges for core in range(ends[0], ends[-1] + 1)]


def spin(share, is_its_turn, go, parent):
    """Takes its core in bursts from the time that the pipe `go` is closed, and ends with its parent."""
    os.nice(19)
    os.read(go, 1)
    began, draw = time.monotonic(), random.Random()
    while os.getppid() == parent:
        burst = draw.uniform(*BURST_SECONDS)
        time.sleep(burst * (1 - share) / share * draw.uniform(0.5, 1.5))
        end = time.monotonic() + burst
        while is_its_turn(end - began) and time.monotonic() < end:
            pass


def start_spinners(args, go, hold, spinners):
    parent = os.getpid()
    for turn, group in enumerate(args.cpus):
        for core in group:
            if not (spinner := os.fork()):
                try:
                    os.close(hold)
                    spin(args.share, lambda seconds: seconds // args.every % len(args.cpus) == turn, go, parent)
                finally:
                    os._exit(0)
            spinners.append(spinner)
            os.sched_setaffinity(spinner, [core])
            os.sched_setscheduler(spinner, os.SCHED_FIFO, os.sched_param(1))


def run(args):
    (go, hold), spinners = os.pipe(), []
    try:
        start_spinners(args, go, hold, spinners)
        command = subprocess.Popen(args.command, stderr=subprocess.PIPE if args.after else None)
        signal.signal(signal.SIGTERM, lambda *_: command.terminate())
        for line in command.stderr or []:
            os.write(2, line)
            if args.after.encode() in line:
                break
        os.close(hold)
        for line in command.stderr or []:
            os.write(2, line)
        return command.wait()
    finally:
        for spinner in spinners:
            os.kill(spinner, signal.SIGKILL)
            os.waitpid(spinner, 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--share", type=float, required=True, help=f"of each core's time, at most {LARGEST_SHARE}")
    parser.add_argument("--cpus", type=cores_in, action="append", required=True, metavar="LIST", help="repeat it for groups that take turns")
    parser.add_argument("--every", type=float, default=20, metavar="SECONDS", help="the length of a turn (default: %(default)s)")
    parser.add_argument("--after", metavar="TEXT", help="begin only when the command writes this to standard error")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not (0 < arguments.share <= LARGEST_SHARE and arguments.every > 0 and arguments.command and all(arguments.cpus)):
        parser.error(f"give a share above 0 and at most {LARGEST_SHARE}, some cores, a turn above 0 and a command")
    try:
        sys.exit(run(arguments))
    except OSError as failure:
        parser.exit(2, f"neighbour.py: {failure}. It needs CAP_SYS_NICE, cores that exist and a command that can be run.\n")
