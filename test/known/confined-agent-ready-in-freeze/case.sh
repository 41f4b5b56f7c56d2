# The cluster is frozen, and an agent is asked for /readyz and for a lock. In the control its key has no prefixes.
#
# Symptom: ^WRONG: /readyz answers 200 while
# Seconds: 5
. "$KNOWN/lib/profiles.sh"
small
if control; then enrol p worker; else enrol p worker --write bank/; fi
agent p
ready() { curl -s -m 10 -o /dev/null -w '%{http_code}' --unix-socket p.sock http://agent/readyz; }
[ "$(ready)" = 200 ] || broken "not ready before the freeze"
{ lockledger freeze --owner c/owner --out freeze.json >/dev/null && lockledger freeze --profile c/operator freeze.json >/dev/null; } || broken freeze
out=$(call p Acquire '{"shared": ["bank/1"]}')
echo "Acquire: $out"
grep -q '"code"' <<<"$out" || broken "a lock was granted"
[ "$(ready)" != 200 ] && right "/readyz fails while no lock is granted"
wrong "/readyz answers 200 while every call of the agent fails"
