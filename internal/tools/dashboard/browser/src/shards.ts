// Watches one of two shards go down, while the other has a queue and a load.

import assert from "node:assert/strict";
import { ask, checkWidths, see, visit } from "./visit.js";

const [url, queued] = process.argv.slice(2);
assert.ok(url && queued);

await visit(url, async (page, faults) => {
  await see(page, "#queues a", queued);
  await ask("stop shard 1");
  await see(page, "#state.bad", /Partly serving\s*Shard 1 is not serving/);
  for (const card of ["#queues", "#waits", "#hottest"]) {
    await see(page, `${card} .problem`, /left out.*shard 1 is not serving/s);
    await page.locator(`${card} a`).first().waitFor();
  }
  await see(page, "#queues a", queued);
  await see(page, "#rate .figure", /[1-9]\d* locks requested a second in the shards that serve/);
  for (const _ of [1, 2, 3, 4]) {
    assert.match(await page.locator("#latency .figure").innerText(), /\d m?s\s+median/);
    await page.waitForTimeout(1000);
  }
  await checkWidths(page, "shard-down");
  assert.deepEqual(faults, []);
});
