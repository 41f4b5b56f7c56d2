# Lying gateway hangs its workers (open)

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A gateway that pretends to wait for the cluster keeps its workers from going direct.

**Cause.** A worker goes direct only when no gateway answers, so that a crowd does not dial the nodes in every outage.

**Test.** `TestAWorkerGoesDirectWhenItsGatewayFeignsAnOutage`, which is expected to fail. No fix has been tried since the review.
