"""Rotates running processes through scheduler settings, and prints when each began. Linux 6.12 or later, x86-64.

usage: python3 rotate.py DISK_CORE PID...     (the core that takes the disk's interrupts: see BLOCK in /proc/softirqs)

Set the printed times beside the seconds of a replay's report. journal/decisions/measuring/town-accounting.md has the figures.
"""

import contextlib
import ctypes
import itertools
import os
import struct
import sys
import time

SCHED_SETATTR = 314
SHORT_SLICE_NS = 100_000


def apply(pid: int, slice_ns: int, cores: set[int]) -> None:
    attributes = struct.pack("IIQiIQQQ", 48, os.SCHED_OTHER, 0, 0, 0, slice_ns, 0, 0)
    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, cores)
            ctypes.CDLL(None).syscall(SCHED_SETATTR, thread, attributes, 0)


disk_core, *pids = map(int, sys.argv[1:])
everywhere = os.sched_getaffinity(0)
for slice_ns, cores in itertools.cycle(itertools.product([0, SHORT_SLICE_NS], [everywhere, everywhere - {disk_core}])):
    for pid in pids:
        apply(pid, slice_ns, cores)
    print(time.time(), f"slice={slice_ns or 'default'} cores={len(cores)}", flush=True)
    time.sleep(5)
