"""shift_clock.py PID SECONDS: a stopped process sees another time of day, on x86-64.

This edits that process's private copy of the vDSO. The machine's clock is untouched.
"""

import ctypes
import struct
import sys


def vdso(pid):
    line = next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line)
    return [int(address, 16) for address in line.split()[0].split("-")]


pid, seconds = sys.argv[1], int(sys.argv[2])
start, end = vdso(pid)
own = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
entry, spare = start + own - vdso("self")[0], end - 32
with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
    memory.seek(spare)  # the system call, plus the offset if the clock is CLOCK_REALTIME
    memory.write(bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", seconds) + b"\xc3")
    memory.seek(entry)  # a jump to that
    memory.write(b"\xe9" + struct.pack("<i", spare - (entry + 5)))
