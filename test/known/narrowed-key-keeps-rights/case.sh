# The owner narrows a key from bank-7/ and bank-9/ to bank-7/. A copy of the profile from before goes on writing bank-9/. In the control the old
# certificate has expired by then.
#
# Symptom: ^WRONG: clients shows the key with bank-7/ alone
# Seconds: 10
. "$KNOWN/lib/profiles.sh"
small
term=1h
control && term=3s
enrol p worker --write bank-7/ --write bank-9/ --expires $term
cp -r p copy
if ! lockledger enrol --owner c/owner --role worker --key "$(key p)" --out public/p --write bank-7/ --expires 1h; then right "enrol refuses to narrow the key"; fi
cp public/p/* p/
lockledger clients --owner c/owner | cut -c1-100
lockledger put --profile p bank-7/1 1 || broken "the new certificate does not work"
lockledger put --profile p bank-9/1 1 2>/dev/null && broken "the new certificate is not narrower"
sleep 4
lockledger put --profile copy bank-9/1 taken || right "the key can no longer write bank-9/"
wrong "clients shows the key with bank-7/ alone, and the cluster has seen that certificate, but the key has written bank-9/1"
