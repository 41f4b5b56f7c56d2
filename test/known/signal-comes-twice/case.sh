#!/bin/bash
# SIGTERM goes to a job's command and to each of run's processes, as when systemd stops a service. If the sender is slow, the command gets it twice.
# With CONTROL=1 it reaches run last.
#
# Symptom: ^WRONG: the command got the signal 2 times
# Seconds: 5
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
mkdir bin
ln -s "$(command -v sleep)" bin
cat >job <<'END'
trap 'echo >>got' TERM
echo $$ >pid
until [ -e enough ]; do sleep 0.01 & wait; done
exit 0
END
env PATH="$PWD/bin" "$(command -v lockledger)" run job -- "$BASH" job &
run=$!
await 30 test -s pid || broken "the job did not start"

# around PID lists a process after its descendants, and leaves the command out.
around() {
	local child
	[ "$1" != "$(cat pid)" ] || return 0
	for child in $(cat /proc/"$1"/task/*/children | xargs); do around "$child"; done
	echo "$1"
}
mapfile -t rest < <(around $run)
first=("$run") later=("${rest[@]::${#rest[@]}-1}" "$(cat pid)")
control && first=("$(cat pid)") later=("${rest[@]}")
kill -TERM "${first[@]}"
# Otherwise a second copy could merge with the first.
await 30 test -s got || broken "the command did not get it"
kill -TERM "${later[@]}"
sleep 1
touch enough
wait $run
(($(wc -l <got) == 1)) || wrong "the command got the signal $(wc -l <got) times"
right "the command got the signal once"
