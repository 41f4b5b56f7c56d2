# All three witnesses are up and good. w2 is 50 ms away, and w1's clock is 20 s slow. A running archive never gets w2's times,
# so nothing outvotes w1, and `history` cannot date the writes. CONTROL=1 puts w2 10 ms away.
#
# Symptom: ^WRONG: the archive cannot date
# Seconds: 35
. "$KNOWN/lib/lib.sh"

# shift_clock PID SECONDS edits our own process's private copy of the vDSO. The machine's clock is untouched.
shift_clock() {
	python3 - "$@" <<'P' || broken "the clock shim"
import ctypes, os, signal, struct, sys, time
pid, (seconds, nanos) = sys.argv[1], divmod(round(float(sys.argv[2]) * 1e9), 10**9)
vdso = lambda p: [[int(x, 16) for x in l.split()[0].split('-')] for l in open(f'/proc/{p}/maps') if '[vdso]' in l][0]
entry = ctypes.cast(ctypes.CDLL('linux-vdso.so.1')['__vdso_clock_gettime'], ctypes.c_void_p).value - vdso('self')[0]
lo, hi = vdso(pid)
os.kill(int(pid), signal.SIGSTOP); time.sleep(0.02)
with open(f'/proc/{pid}/mem', 'r+b', 0) as m:
    m.seek(hi - 64); m.write(bytes.fromhex('b8e40000000f0585ff7524488106') + struct.pack('<i', seconds) + bytes.fromhex('48814608') + struct.pack('<i', nanos) +
        bytes.fromhex('48817e0800ca9a3b720b48816e0800ca9a3b48ff06c3'))
    m.seek(lo + entry); m.write(b'\xe9' + struct.pack('<i', hi - 64 - (lo + entry + 5)))
os.kill(int(pid), signal.SIGCONT)
P
}

far_host "$(control && echo 10ms || echo 50ms)"
AT[w2]=10.9.0.2
prepare 3
start w0 && start w1 && WRAP=$FAR start w2
sleep 0.5
shift_clock "${PID[w1]}" -20
start c0 && start c1
await 40 serving || broken "the cluster did not start"
lockledger archive --dir archive >archive.log 2>&1 &
PID[archive]=$!
timeout 16 "$CASE"
stop archive TERM
lockledger history --cluster worker/cluster.json --archive archive --last 0 account/0 >listed || broken "no history"
steps=$(grep -c applied listed) doubtful=$(grep applied listed | grep -c 'or up to')
((steps > 50)) || broken "only $steps writes"
((doubtful * 2 < steps)) || wrong "the archive cannot date $doubtful of $steps writes"
right "$doubtful of $steps writes are in doubt"
