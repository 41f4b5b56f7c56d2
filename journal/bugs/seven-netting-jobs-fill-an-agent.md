# Seven waiting netting jobs made an agent refuse every call

**Found by** an independent test.

**How it showed.** Seven keys each had one `Apply` of 16,384 legs waiting. An eighth key could not read or write a free record.

**Cause.** The agent compared the weights before it added the new call's. That overshot by 256 at most, until requests grew to 16,384 records.

**Fix.** A request may take half of what is left, and otherwise [waits](../a-line-at-the-agent.md). To count it only once would let jobs of the right sizes fill the agent exactly. No request weighs more than a third of `--max-grants`, so each can be admitted.

**Test.** `TestCallersOnTheNetwork`, in "find room beside wide waiters".

**Cost.** A wide job waits for as long as others keep the agent two thirds full.
