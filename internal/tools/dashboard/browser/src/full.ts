// Watches a shard fill up.

import assert from "node:assert/strict";
import { ask, checkWidths, see, visit } from "./visit.js";

const url = process.argv[2];
assert.ok(url);

await visit(url, async (page, faults) => {
  await see(page, "#state.good", "Serving");
  await ask("almost fill");
  await see(page, "#state.warn", /Serving\s*Note: shard 0 is almost full.*Delete records/s);
  await ask("fill");
  await see(page, "#state.bad", /Full\s*Note: shard 0 is full, and refuses new records/);
  await checkWidths(page, "full");
  assert.deepEqual(faults, []);
});
