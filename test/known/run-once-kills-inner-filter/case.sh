# A script under `run --once` sends its output through a process substitution, for which bash does not wait. run kills that filter at
# once, says nothing, exits 0 and records the job as done. CONTROL=1 uses a pipe.
# Symptom: ^WRONG: run exits 0
# Seconds: 8
. "$KNOWN/lib/lib.sh"
cluster 3
job='seq 300000 > >(sort -r >report)'
control && job='seq 300000 | sort -r >report'
bash -c "$job" && sleep 2
(($(wc -l <report) == 300000)) || broken "the job fails without run too"
rm report
lockledger run --once day job -- bash -c "$job" 2>said || right "run failed: $(cat said)"
lockledger run --once day job -- bash -c "$job"
sleep 2
(($(wc -l <report) == 300000)) || [ -s said ] || wrong "run exits 0 without a word and the repeat is skipped, with $(wc -l <report) of 300000 lines written"
right "the report is whole, or run said what it stopped"
