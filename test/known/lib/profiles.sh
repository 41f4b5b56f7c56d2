# What the cases of credentials share.
# shellcheck shell=bash
. "$KNOWN/lib/lib.sh"

small() { up --witnesses 3 --archive-size 0 "$@"; }

# enrol PROFILE ROLE [FLAG...] enrols or renews, as docs/permissions.md says. sign does so without copying the files.
sign() { lockledger enrol --owner c/owner --role "$2" --key "$(key "$1")" --out "public/$1" "${@:3}" >/dev/null || broken enrol; }
enrol() { sign "$@" && cp "public/$1"/* "$1/"; }

# agent PROFILE
agent() {
	spawn "agent-$1" lockledger agent --profile "$1" --socket "$1.sock"
	await 20 grep -q ^ready "agent-$1.log" || broken "agent: $(cat "agent-$1.log")"
}
# call PROFILE METHOD JSON
call() { curl -s -m 15 --unix-socket "$1.sock" "http://agent/lockledger.v1.Agent/$2" -H 'Content-Type: application/json' -d "$3"; }
