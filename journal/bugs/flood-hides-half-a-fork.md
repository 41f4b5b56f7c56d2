# A flood hid half a fork

Found by an independent review of what the journal and the manual admitted.

**How it showed.** With a flood of headers, a cheat could push out half of a fork that was eight epochs old, so the other half proved nothing.

**Cause.** A witness kept a coordinator's void headers for the 16 epochs nearest the present, and invented epochs counted.

**Fix.** The epochs in which the witness has stored a batch of that coordinator have 16 places of their own. No header can earn one, so only 16 further real terms of the same coordinator displace a half.
The saved list says which terms those are, so a restart keeps the difference. Among the other epochs, those well ahead of the present go first.

**What would not do.** That last rule alone passes the first test. But a cheat can as well sign headers for past epochs that others led.

**Tests.** `TestAFloodHidesNoForkOfAnOldEpoch` and `TestNoInventedEpochPushesOutOneThatWasLed` in `accuse`, and `TestSavedHeadersLoadWithOrWithoutTheirCount` in `custody`.

**Cost.** A cheat can make the saved file twice as large, about 14 MB. With over 16 coordinators each room is smaller.
A witness knows the leaders of the last 64 epochs that it has stored since its start, and of its last 256 batches before that. A half that first reaches it later counts as of an invented epoch.
