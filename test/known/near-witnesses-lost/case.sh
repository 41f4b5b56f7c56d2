#!/bin/bash
# Two of three near witnesses are killed, and the two far ones take their place. Up to a tenth of the calls are refused, and no lock is lost.
# With CONTROL=1 they are killed before the client opens.
#
# Symptom: ^WRONG: [0-4]?[0-9]{3} of 48,000 calls failed and 0 locks were lost
# Seconds: 45
# Pinned: 3
# Cores: 3
exec bash "$KNOWN/lib/reproduce.sh"
