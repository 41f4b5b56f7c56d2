# A script under `run --once` sends its output through a process substitution, for which bash does not wait. The filter needs more
# than a lease, so run stops it, yet exits 0 and records the job as done. CONTROL=1 has a filter that needs less.
# Symptom: ^WRONG: run exits 0
# Seconds: 12
. "$KNOWN/lib/lib.sh"
cluster 3
delay=30
control && delay=1
job="seq 300000 > >(sort -r | (sleep $delay; cat) >report)"
lockledger run --once day job -- bash -c "$job" || { control && broken "run failed"; right "run failed"; }
lockledger run --once day job -- touch repeated
[ -e repeated ] && right "the job was not recorded as done"
(($(wc -l <report) == 300000)) || wrong "run exits 0 and the repeat is skipped, with $(wc -l <report) of 300000 lines written"
right "the report is whole"
