#!/bin/bash
# A worker of 0.6.0 calls off a job that a run has started, through an agent of this release, and is told too-old.
# With CONTROL=1 the agent is of 0.6.0 too.
#
# Symptom: ^WRONG: behind a new agent, a worker of 0.6.0 gets too-old for may-have-run$
# Seconds: 60
exec bash "$KNOWN/lib/reproduce.sh"
