# A job writes its report through a filter, which fails. The script then does a little more, so bash reaps the filter, and run records a success. With
# CONTROL=1 the script ends before the filter does.
#
# Symptom: ^WRONG: the run whose filter failed exited 0
# Seconds: 10
. "$KNOWN/lib/profiles.sh"
small --coordinators 1
cat >job.sh <<'JOB'
set -euo pipefail
for n in 3 1 2; do echo $n; done > >(sleep 0.3; sort -o reports/today)
JOB
control || echo 'sleep 1' >>job.sh
job() { lockledger run --once report-7 jobs/report -- bash job.sh; }
job # sort fails, since the folder is missing
first=$?
mkdir reports
job
[ -e reports/today ] && ((first != 0)) && right "the failed job was run again"
wrong "the run whose filter failed exited $first, and its repeat left these reports: [$(ls reports)]"
