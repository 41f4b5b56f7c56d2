# Five witnesses are restarted in turn, each once `status --safe-to-stop` succeeds. The nodes have 4 cores.
# 7,500 clients post 1,200 transfers a second in all, and 300 also hold a lock. Transfers can stop for over 250 ms.
# A failed call or a lost lock is not this bug, and fails the case.
# CONTROL=1 restarts none.
#
# Symptom: ^WRONG: transfers stopped for
# Seconds: 115
# Cores: 12
. "$KNOWN/lib/lib.sh"
mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
theirs=4
WRAP="taskset -c $(IFS=, && echo "${cores[*]:0:theirs}")"
cluster 5
for part in 0 1 2; do # a client has seven connections, and a process only so many files
	GOMAXPROCS=$((${#cores[@]} / 3 - 1)) taskset -c "$(IFS=, && echo "${cores[*]:theirs}")" "$CASE" $part >>events &
done
for part in 0 1 2; do await 90 grep -q "open $part" events || broken "the clients did not open: $(tail -n 1 events)"; done
losses() {
	! grep -q ^starved events || broken "the clients were starved, and lose locks by their own fault"
	lost=$(grep -c ^lost events) failed=$(grep -c ^failed events)
	((lost + failed == 0)) || wrong "$1, $lost of 300 idle holders lost their locks, and $failed calls failed"
}
touch go && sleep 15 # the clients' first calls cost the nodes more than later ones
losses "before the restarts"
: >events
for node in w0 w1 w2 w3 w4; do
	control && sleep 15 && continue
	if ! await 20 lockledger status --safe-to-stop $node; then
		await 2 serving || wrong "$node was not safe to stop after 20 s, and another witness is unwell"
		await 20 lockledger status --safe-to-stop $node || break # those that have lately lagged are rightly no spares
	fi
	stop $node TERM && start $node
done
sleep 10
losses "in the restarts"
gap=$(sed -n 's/^gap //p' events | sort -n | tail -n 1)
[ -z "$gap" ] || wrong "transfers stopped for $gap ms"
right "no lock was lost, no call failed, and no gap was over 250 ms"
