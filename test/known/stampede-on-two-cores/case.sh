# The drill kills the leader under 2,000 busy clients, with them and all seven nodes on two cores.
# Calls fail, locks are lost, grants stop for over a second, or the drill does not end. With CONTROL=1 it has every core.
#
# Symptom: ^WRONG: the stampede
# Seconds: 70
. "$KNOWN/lib/lib.sh"
control || taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-2:], sep=",")')" $$ >/dev/null || broken taskset
timeout -k 5 70 lockledger drill faults --seconds 1 --records 5000 --scenario stampede >drill.log 2>&1
status=$?
cat drill.log
grep -q 'opening 2000 clients' drill.log || broken "the drill did not start"
((status == 0)) && right "no call failed, no lock was lost, and no gap was over 1 s"
((status == 124 || status == 137)) && wrong "the stampede had not ended after 70 s, and takes 30 with more cores"
missed=$(grep -m 1 ^MISSED drill.log) || broken "the drill exited $status"
wrong "the stampede $missed"
