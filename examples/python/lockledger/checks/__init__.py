"""Works out what an agent's proofs show, as docs/checks.md says. It needs only bytes and public keys.

Read it in this order: encoding, signatures, cluster, trust, clippings, form, plan, call.
"""
