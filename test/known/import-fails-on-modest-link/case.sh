# `import` loads 30,000 records of 128 bytes over a link of 5 Mbit/s, into an idle cluster, and fails.
# With CONTROL=1 the link has 1 Gbit/s.
#
# Symptom: ^WRONG: import exits [0-9]+ at 5mbit
# Seconds: 70
. "$KNOWN/lib/lib.sh"
far_host
cluster 3
rate=5mbit
if control; then rate=1gbit; fi
{ echo name,value && seq -f "acct/%07g,$(printf %0128d 7)" 30000; } >in.csv
tc qdisc add dev near root tbf rate $rate burst 64kb latency 100ms || broken tc
$FAR tc qdisc add dev far root tbf rate $rate burst 64kb latency 100ms || broken tc
$FAR lockledger put other 1 || broken "the link does not carry a put"
$FAR timeout 100 lockledger import in.csv || wrong "import exits $? at $rate, with $(lockledger list acct/ | wc -l) of 30000 records"
right "import loaded the file"
