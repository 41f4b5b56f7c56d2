// Looks for the history of a lock that was taken before the witnesses' log begins.

import assert from "node:assert/strict";
import { checkWidths, search, see, visit } from "./visit.js";

const [url, holder] = process.argv.slice(2);
assert.ok(url && holder);

await visit(url, async (page, faults) => {
  await search(page, "stuck");
  await see(page, "#record .answer", `Held by ${holder.slice(0, 16)}`);
  await see(page, "#timeline", "No request in them names this record");
  await see(page, "#timeline #older", /taken before batch.*lockledger history NAME --archive DIR/s);
  await checkWidths(page, "stuck");
  assert.deepEqual(faults, []);
});
