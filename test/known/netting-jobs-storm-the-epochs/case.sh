#!/bin/bash
# Sixteen clients each keep ten Applys of 10,000 legs under way. An honest leader gets delay records, and small calls are slow.
# With CONTROL=1 the same legs go in jobs of 250.
#
# Symptom: ^WRONG: [0-9] new epochs; [0-9]{1,2} records against honest leaders
# Seconds: 70
# Pinned: 4
# Cores: 4
exec bash "$KNOWN/lib/reproduce.sh"
