# dead-reservation-stops-other-keys

Found by an independent test of the clients' record. [large-transfers-starve-other-keys](large-transfers-starve-other-keys.md) has its symptom, cause, fix and test.
