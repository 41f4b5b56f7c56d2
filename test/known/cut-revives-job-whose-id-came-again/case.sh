# A dated job is called off after a cut. Once it is forgotten, a new job with the same id and a later date is done, as docs/limits.md allows.
# The cluster is restored to the cut, and the first job is delivered. The control gives the second job an id of its own.
#
# Symptom: ^WRONG: the job that was called off was paid
# Seconds: 80
. "$KNOWN/lib/lib.sh"
now() { date -u +%FT%TZ; }
up --witnesses 3 --coordinators 1 --retention 1s
lockledger backup backup >/dev/null || broken backup
cut=$(lockledger changes --cursor)
first=$(now)
deliver() { lockledger add acct 25 --once rent --issued "$first"; }
forgotten() {
	sleep 1
	deliver
	[ $? = 66 ]
}
lockledger call-off rent --issued "$first" || broken call-off
sleep 60
await 40 forgotten || broken "the id was not forgotten"
second=rent
control && second=rent-2
lockledger add acct 1 --once $second --issued "$(now)" >/dev/null || broken "the second job"
down

lockledger restore backup --archive c/archive --cut "$cut" --owner c/owner --local restored || broken restore
mv c old && mv restored c
up --archive-size 0
deliver
case $? in
0) wrong "the job that was called off was paid after the restore" ;;
66 | 67) right "the job stays stopped" ;;
esac
broken add
