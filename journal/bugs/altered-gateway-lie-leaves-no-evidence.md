# A gateway's forged write is refused, but not kept as proof

**Found by** an independent test of cheating gateways.

**How it showed.** A gateway changed a worker's write and signed the bundle. Nothing false was saved, but the only trace found was a warning in the provider's log.

**Cause.** The coordinator logs and hangs up, and the witnesses close the offer. None of them keeps the signed bundle.

**Fix.** Each witness that finds a false signature in a relayed bundle signs a report with the charge `false-bundle`, which names the gateway's key and encloses the bundle's signed head. It has the form of a delay record, so both verifiers needed only the new charge.
A false enrolment is not reported, since an honest gateway may have checked that under another cluster file.

It is a witness's word, and no proof. A proof would need the first frame of the gateway's session, to tie the bundle's signer to the enrolled key, and a witness does not keep that frame's signature.

**What is left.** A bundle that a gateway gives only to the leader is refused, and shows only in the leader's log. To its worker that is a dropped frame, which no gateway can be blamed for either.

**Test.** `TestWitnessesReportAGatewayThatAltersASignedFrame`.

**Cost.** A verifier of one's own must learn charge 40.
