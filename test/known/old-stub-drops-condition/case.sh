# A gRPC caller with the stubs of 0.3.0 writes with if_exists false, by which it means "only if there is no record". That overwrites a balance. With
# CONTROL=1 it has later stubs.
#
# Symptom: ^WRONG: with if_exists false, the balance of 500 is now 0
# Seconds: 5
. "$KNOWN/lib/profiles.sh"
small --coordinators 1
enrol p worker
agent p
lockledger put acct/1 500 || broken put
# What the stubs send for changes: [{name: "acct/1", text: "0", if_exists: false}].
if control; then
	printf '\0\0\0\0\x0f\x0a\x0d\x0a\x06acct/1\x22\x010\x40\0'
else
	printf '\0\0\0\0\x0d\x0a\x0b\x0a\x06acct/1\x22\x010'
fi >request
curl -s -m 15 --http2-prior-knowledge --unix-socket p.sock -H 'Content-Type: application/grpc' -H 'TE: trailers' --data-binary @request \
	-D - -o /dev/null http://agent/lockledger.v1.Agent/Apply || broken curl
value=$(lockledger get acct/1) || broken get
[ "$value" = 500 ] && right "the balance is unchanged"
wrong "with if_exists false, the balance of 500 is now $value"
