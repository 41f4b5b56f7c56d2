# 300 Python jobs are granted a shared lock together, through an agent that may open 256 files. It refuses some of their
# Watches, and the wrapper takes those grants for lost and runs the jobs again. CONTROL=1 allows it 4,096 files.
#
# Symptom: ^WRONG: [0-9]+ healthy grants were reported lost
# Seconds: 15
. "$KNOWN/lib/lib.sh"
cluster 3
files=256
if control; then files=4096; fi
WRAP="prlimit --nofile=$files:$files" agent
PYTHONPATH=$CHECKOUT/examples/python prlimit --nofile=8192 python3 -B "$HERE/jobs.py"
