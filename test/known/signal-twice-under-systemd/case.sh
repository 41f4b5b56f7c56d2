# A service manager stops `run` by sending SIGTERM to each of its processes, as systemd's default KillMode does.
# The command gets the signal twice. CONTROL=1 signals `run` alone, as KillMode=mixed does.
#
# Symptom: ^WRONG: the command got 2 SIGTERMs
# Seconds: 10
. "$KNOWN/lib/lib.sh"
cluster 3
lockledger run job -- python3 -c '
import signal, time
got = []
signal.signal(signal.SIGTERM, lambda *_: (got.append(1), open("count", "w").write(str(len(got)))))
open("began", "w").close()
while not got:
    time.sleep(0.01)
time.sleep(1)' &
run=$!
await 30 test -e began || broken "the command did not start"
family() {
	local child children
	echo "$1"
	read -ra children < <(cat /proc/"$1"/task/*/children)
	for child in "${children[@]}"; do family "$child"; done
}
mapfile -t targets < <(family $run)
if control; then targets=("$run"); fi
kill -TERM "${targets[@]}"
wait $run
count=$(cat count) || broken "the command got no signal"
((count == 1)) || wrong "the command got $count SIGTERMs"
right "the command got one SIGTERM"
