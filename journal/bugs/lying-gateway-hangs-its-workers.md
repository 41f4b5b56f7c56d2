# Lying gateway hangs its workers

Found by an independent review of what the journal and the manual admitted.

**How it shows.** A gateway that pretends to wait for the cluster keeps its workers from going direct.

**Cause.** A worker goes direct only when no gateway answers, so that a crowd does not dial the nodes in every outage.

**Fix.** A carried session that has had nothing certified for 12 to 14 s asks one witness how far the log has come, and again half a second later. An idle leader still makes batches, so a log that grows shows that the shard works.
The session then goes direct, and stays so for 30 s. Otherwise it hangs up, and asks the next witness after as long again. It also stays if the witness says that it is swamped.

The new timer is needed because only a witness can refute the gateway, and asking costs a handshake. A first version asked after 6 to 9 s, and failed `TestRespitesComeThroughAGateway`, which allows no contact with a node in an outage of 12 s.

**Test.** `TestAWorkerGoesDirectWhenItsGatewayFeignsAnOutage`.

**Cost.** In a long outage each waiting client makes one handshake in 13 s. For 25,000 clients and three witnesses that is 640 a second at each.
