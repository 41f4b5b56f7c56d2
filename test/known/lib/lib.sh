# What the cases in shell share. It cleans nothing up, since the runner's namespaces and folder end with the case.
# shellcheck shell=bash disable=SC2034 # the cases use these variables
set -u
declare -A PID AT
HOST=127.0.0.1

right() { echo "RIGHT: $*" && exit 0; }
wrong() { echo "WRONG: $*" && exit 1; }
broken() { echo "COULD NOT RUN: $*" && exit 2; }
control() { [ "$CONTROL" = 1 ]; }

# await SECONDS COMMAND... repeats the command until it succeeds.
await() {
	local end=$((SECONDS + $1))
	shift
	until "$@" >/dev/null 2>&1; do
		((SECONDS < end)) || return 1
		sleep 0.05
	done
}
gone() { ! kill -0 "$1" 2>/dev/null; }

# spawn NAME COMMAND... runs it in the background, with its output in NAME.log and its id in PID[NAME].
spawn() {
	"${@:2}" >>"$1.log" 2>&1 &
	PID[$1]=$!
	disown
}

# up [FLAG...] runs a local cluster in the folder c, and down ends it.
up() {
	lockledger up --dir c "$@" >up.log 2>&1 &
	PID[up]=$!
	export LOCKLEDGER_PROFILE=$PWD/c/worker
	await 60 grep -q ^ready up.log || broken "up: $(tail -n 1 up.log)"
}
down() {
	sleep 1 # for the archive
	stop up TERM
	unset LOCKLEDGER_PROFILE
}

key() { lockledger keygen --dir "$1" | grep -oE -m 1 '[0-9a-f]{64}'; }
port() { case $1 in w*) echo $((7000 + ${1#w})) ;; *) echo $((7100 + ${1#c})) ;; esac }

# prepare N [INIT FLAG...] makes the folders of witnesses w0 and on, coordinators c0 and c1, and the profiles worker and operator.
# Each node's address is AT[NODE] or HOST.
prepare() {
	local flags=() node role
	WITNESSES=$1
	mapfile -t NODES < <(seq -f w%g 0 $(($1 - 1)) && seq -f c%g 0 $((${COORDINATORS:-2} - 1)))
	shift
	key owner >/dev/null
	for node in "${NODES[@]}"; do flags+=("--$(role "$node")" "$node,${AT[$node]:-$HOST}:$(port "$node"),$(key "$node")"); done
	lockledger init --owner owner --out public "${flags[@]}" "$@" >/dev/null || broken init
	for role in worker operator; do
		lockledger enrol --owner owner --role $role --key "$(key $role)" --out public/$role >/dev/null || broken enrol
	done
	for node in "${NODES[@]}" worker operator; do cp "public/$node"/* "$node/"; done
	for node in "${NODES[@]:0:WITNESSES}"; do lockledger init --dir "$node" >/dev/null || broken "init $node"; done
}
role() { case $1 in w*) echo witness ;; *) echo coordinator ;; esac }

# start NODE [FLAG...] runs it, under the command WRAP if there is one.
start() {
	${WRAP:-} lockledger "$(role "$1")" --dir "$@" >>"$1.log" 2>&1 &
	PID[$1]=$!
	disown
}
# stop NODE [SIGNAL]
stop() {
	kill "-${2:-KILL}" "${PID[$1]}"
	await 30 gone "${PID[$1]}" || broken "$1 did not stop"
}
# serving [N] is true if every shard serves, with N good witnesses or all.
serving() { lockledger status --json | jq -en "input | .serving and all(.shards[]; .good >= ${1:-$WITNESSES})"; }

# cluster is prepare, and then starts every node: those at 10.9.0.2 on the far host.
cluster() {
	local node
	prepare "$@"
	for node in "${NODES[@]}"; do
		if [ "${AT[$node]:-}" = 10.9.0.2 ]; then WRAP=$FAR start "$node"; else start "$node"; fi
	done
	await 40 serving || broken "the cluster did not start"
}

# far_host adds a second host, 10.9.0.2. $FAR runs a command there.
# This host becomes 10.9.0.1. The link's ends are called near and far.
far_host() {
	unshare --net sh -c 'touch far.up; exec sleep infinity' &
	local host=$!
	disown
	await 10 test -e far.up || broken "no second host"
	FAR="nsenter -t $host -n" HOST=10.9.0.1
	{
		ip link add near type veth peer name far && ip link set far netns $host &&
			ip addr add 10.9.0.1/24 dev near && ip link set near up &&
			$FAR ip addr add 10.9.0.2/24 dev far && $FAR ip link set far up && $FAR ip link set lo up
	} || broken "no link to the second host"
}
