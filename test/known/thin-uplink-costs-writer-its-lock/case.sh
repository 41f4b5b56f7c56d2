# One client with the default lease sits behind an uplink of 8 Mbit/s. It holds a lock, and 4 goroutines each lock and commit 1 MB, twice.
# There is no fault, and the cluster is otherwise idle. The client must keep its lock.
# With CONTROL=1, one goroutine makes the same 8 calls on the same link. RATE, LOAD ("VERB GOROUTINES RECORDS CALLS") and N vary it.
#
# Symptom: ^WRONG: the lock was lost
# Seconds: 30
# Fixed: yes
. "$KNOWN/lib/lib.sh"
export GOMAXPROCS=2
far_host
cluster "${N:-3}"
$FAR tc qdisc add dev far root tbf rate "${RATE:-8mbit}" burst 16k latency 100ms || broken "no thin link"
load=${LOAD:-commit 4 16 2}
! control || load="commit 1 16 8"
# shellcheck disable=SC2086 # several words
$FAR "$CASE" $load
