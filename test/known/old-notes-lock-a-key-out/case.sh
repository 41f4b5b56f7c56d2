# The owner copies its directory, and then shortens a key's term. It loses the directory, and renews the key from the copy. In the control the copy is
# made after the term was shortened.
#
# Symptom: ^WRONG: a certificate that is good for two hours
# Seconds: 15
. "$KNOWN/lib/profiles.sh"
small
enrol p worker --write bank-7/ --expires 1h
control || cp -a c/owner saved
enrol p worker --expires 8s
control && cp -a c/owner saved
lockledger put --profile p bank-7/1 1 || broken "the shorter certificate does not work"
rm -r c/owner && mv saved c/owner
enrol p worker --expires 2h
sleep 9
lockledger put --profile p bank-7/1 2 2>put.log && right "the renewed key works"
grep -q expired put.log || broken "$(cat put.log)"
wrong "a certificate that is good for two hours is refused: $(cat put.log)"
