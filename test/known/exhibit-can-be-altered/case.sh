# An exhibit is rearranged, with no key. It still verifies, and shows the payment later, or twice.
# CONTROL=1 writes it back unchanged.
#
# Symptom: ^WRONG: verify calls altered exhibits valid
# Seconds: 20
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
up --witnesses 3
lockledger add a -25 b 25 --once pay-7 >/dev/null || broken add
sleep 1
lockledger audit --profile c/reader --job pay-7 --out true.exhibit >/dev/null || broken audit
sleep 12
down

valid() { lockledger verify --cluster c/cluster.json --json "$1.exhibit" >"$1.json"; }
shown() { jq -c '[.job.attempts[].steps[] | [.certified, .record, .step]]' "$1.json"; }
valid true || broken verify
told=
for how in later twice; do
	mode=$how
	if control; then mode=same; fi
	python3 "$HERE/alter.py" $mode true.exhibit c/archive $how.exhibit || broken alter.py
	valid $how && [ "$(shown $how)" != "$(shown true)" ] && told+=" $how"
done
[ -z "$told" ] || wrong "verify calls altered exhibits valid, and shows the payment:$told"
right "no altered exhibit passes with another story"
