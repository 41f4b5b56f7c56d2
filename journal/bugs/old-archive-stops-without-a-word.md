# After the rules rose, an old archive stopped saving and said nothing

**Found by** an independent test.

**How it showed.** An archive that was down during the rise started again, printed "ready", and neither saved, logged nor exited.

**Cause.** The reader of the log ended for a majority that refused its certificate, and took a refusal of its release for an outage. So did the change feed. A gateway or node stopped only on learning the new cluster file, which it cannot fetch once it is refused.

**Fix.** `shell.TurnsAway` covers both refusals, and both readers use it. A node or gateway stops once a majority of a shard refuses its release. An agent's message names that cause too.

**Test.** `TestAnArchiveThatIsTooOldForTheRulesStopsAndSaysSo`, `TestAReaderThatIsTooOldForTheRulesIsDenied`, `TestAGatewayThatMissedTheRiseOfTheRulesStops`.

**Cost.** None, but it helps only at the next rise. An archive or gateway of 0.6.0 that misses the rise to rules 6 is still silent, and `ArchiveBehind` is its only sign.
