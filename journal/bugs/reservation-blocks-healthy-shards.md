# reservation-blocks-healthy-shards

Found by an independent test of the core. [transfers-starve-for-reservations](transfers-starve-for-reservations.md) has its symptom, cause, fix and test.
