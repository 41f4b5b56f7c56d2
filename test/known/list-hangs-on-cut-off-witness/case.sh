# A listing's witness stops, and it moves on to one that is cut off from the other nodes. It never ends.
# CONTROL=1 leaves the cut out.
#
# Symptom: ^WRONG: the listing hangs
# Seconds: 60
. "$KNOWN/lib/lib.sh"
cluster 5
{ echo name,value && seq -f 'acct/%07g,1' 40000; } | lockledger import --format csv - >/dev/null || broken import

# w1 and the lister get groups of their own, so that the firewall can tell their packets apart.
stop w1 TERM
WRAP='setpriv --regid 4243 --clear-groups' start w1
await 30 serving || broken "w1 did not return"
mkfifo pipe
setpriv --regid 4242 --clear-groups lockledger list acct/ >pipe &
lister=$!
exec 3<pipe
read -r first <&3 || broken "no listing"
sleep 1 # it waits between two pages

control || nft 'table inet cut { chain out { type filter hook output priority 0; tcp dport 7001 meta skgid != 4242 drop; meta skgid 4243 tcp sport != 7001 drop; }; }' || broken nft
stop w0 TERM # which has served the pages so far
sleep 3
{ echo "$first" && cat <&3; } >names &
await 45 gone $lister
lockledger put other 1 || broken "the cluster does not serve"
gone $lister || wrong "the listing hangs at $(wc -l <names) of 40000 names after 45 s, while put works"
wait $lister || wrong "list exits $?, though three witnesses of five serve"
[ "$(wc -l <names)" = 40000 ] || wrong "list exits 0 with $(wc -l <names) names"
right "all 40000 names"
