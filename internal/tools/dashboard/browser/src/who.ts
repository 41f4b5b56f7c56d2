// Finds out who holds and who waits, by a name, a label, a key and a prefix, and pages through them.

import assert from "node:assert/strict";
import { checkWidths, follow, search, see, visit } from "./visit.js";

const [url, label, key] = process.argv.slice(2);
assert.ok(url && label && key);

await visit(url, async (page, faults) => {
  const rows = (section: string) => page.locator(`${section} tr[id]`).count();
  const next = (section: string) => follow(page, page.locator(section).getByRole("link", { name: "Next" }));

  await see(page, "#queues tr", /hot[\s\S]*<b>Bank 7/);
  await see(page, "#queues .who", label);
  await checkWidths(page, "labels");

  await search(page, "hot");
  await see(page, "#record .answer", /Held by .* for [1-9]\w*s/);
  await see(page, "#record tr", /waits to write[\s\S]*patient/);
  await checkWidths(page, "queue");
  await next("#record");
  await see(page, "#record .answer", label);
  await see(page, "#record tr", /waits to write/);
  assert.equal(await rows("#record"), 3);

  await search(page, "PATIENT");
  await see(page, "#found tr", /hot[\s\S]*waits to write/);
  assert.doesNotMatch(await page.locator("#found").innerText(), /holds/);

  for (const text of ["bank 7", label, key.slice(0, 12), "acct/"]) {
    await search(page, text);
    await see(page, "#found tr", /acct\/000[\s\S]*holds to write[\s\S]*Bank 7/);
    assert.equal(await page.locator("#record").count(), 0);
  }
  await checkWidths(page, "found");
  assert.equal(await rows("#found"), 100);
  await next("#found");
  await see(page, "#found tr", "acct/119");
  assert.equal(await rows("#found"), 20);

  assert.equal(await page.locator("main img").count(), 0);
  assert.deepEqual(faults, []);
});
