# Sessions outlived the retirement of the key that enrolled them

Retiring a former owner's key closed its clients' links and refused their first frames. But later frames show no certificate, and a gateway or a leader can bring them.
So a thief with that key could open a session beforehand and go on writing. `TestRetiringAnOwnersKeyBarsTheSessionsThatItEnrolled` showed it.

The first batch under such a file now evicts those sessions. That costs a signature check for each certificate with a session, once.
Noting the issuer when a session starts would avoid that, but would put a second check on every start and a field in checkpoints.
