# What the cases with an altered leader share. The witnesses and the client are unchanged.
# shellcheck shell=bash
. "$KNOWN/lib/lib.sh"

# logs NAME PATTERN waits for a line in NAME.log.
logs() { await 30 grep -q "$2" "$1.log" || broken "no '$2' from $1: $(tail -n 1 "$1.log")"; }

# cheated STANDBY [UP FLAG...] runs a cluster that an altered coordinator-0 leads. STANDBY is honest, altered or none.
cheated() {
	up "${@:2}"
	lockledger put --profile c/operator balance old --timeout 10s || broken put
	cat c/coordinator-*/pid | xargs kill -KILL
	sleep .5
	spawn leader "$ALTERED" c/coordinator-0
	logs leader msg=leading
	case $1 in
	honest) spawn standby lockledger coordinator --dir c/coordinator-1 ;;
	altered) spawn standby "$ALTERED" c/coordinator-1 ;;
	esac
	sleep 3
	! grep -qs msg=leading standby.log || broken "the lead changed early"
}

# pieces counts the evidence.
pieces() { lockledger evidence list --profile c/reader --json | jq length; }
