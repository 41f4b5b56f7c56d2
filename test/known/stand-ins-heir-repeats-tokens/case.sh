# A cluster from `restore --local` gets a new owner's key, whose directory then restores it, as docs/data.md says. Later the first owner's directory
# restores the first backup. The control changes no key, and so makes every restore with the first owner's directory.
#
# Symptom: ^WRONG: the later cluster issued the token
# Seconds: 20
. "$KNOWN/lib/profiles.sh"
token() { lockledger put acct "$1" --json | jq -er .token; }
# replace BACKUP OWNER NAME keeps the running cluster as NAME, and runs a restored one in its place.
replace() {
	down
	mv c "$3"
	lockledger restore "$1" --owner "$2" --local c | tail -n 1
	[ -e c/cluster.json ] && small
}
small --coordinators 1
lockledger backup first.backup >/dev/null || broken backup
replace first.backup first/owner first || broken restore

owner=first/owner
if ! control; then
	owner=heir
	key heir >/dev/null
	lockledger members change --owner c/owner --out change --new-owner heir >/dev/null || right "a stand-in has no heir"
	lockledger members submit --profile c/operator change/order.json >/dev/null || broken submit
	lockledger members record --owner heir c/operator/cluster.json >/dev/null || broken record
fi
lockledger backup second.backup >/dev/null || broken backup
replace second.backup $owner second || right "the heir cannot restore"
earlier=$(token 1) || broken put
replace first.backup first/owner third || right "the first owner cannot restore"
later=$(token 2) || broken put
((later > earlier)) && right "the token rose"
wrong "the later cluster issued the token $later after $earlier"
