// Checks what the overview says of waits and queues, and that its top holds still while they change.

import assert from "node:assert/strict";
import { ask, checkWidths, see, visit } from "./visit.js";

const url = process.argv[2];
assert.ok(url);

await visit(url, async (page, faults) => {
  const cell = (label: string) => page.locator(`#nodes [data-label='${label}']`).first();
  const places = () => Promise.all([cell("Leader").boundingBox(), cell("Safe to stop").boundingBox()]);
  const seconds = async (label: string) =>
    Number.parseInt(await page.locator(`#waits [data-label='${label}']`).innerText(), 10);

  await see(page, "#nodes [data-label='Safe to stop']", "yes");
  const before = await places();

  const pushedDown = await page.evaluate(() => {
    const top = () => document.querySelector("#nodes")?.getBoundingClientRect().top ?? Number.NaN;
    const was = top();
    document.querySelector("#state span")?.append("Note: a witness is behind. ".repeat(40));
    return top() - was;
  });
  assert.equal(pushedDown, 0, "advice that comes and goes moves nothing");

  // One waiter gives up, the record has none for a while, and another comes.
  await ask("hold: stuck");
  await ask("wait: stuck");
  await see(page, "#waits a", "stuck");
  await ask("give up");
  await see(page, "#waits", "Nobody has been seen to wait");
  await page.waitForTimeout(3000);
  const came = Date.now();
  await ask("wait: stuck");
  await see(page, "#waits a", "stuck");
  const waited = await seconds("Waited at least");
  assert.ok(waited <= (Date.now() - came) / 1000, `a waiter of ${Date.now() - came} ms has waited ${waited} s`);
  assert.ok((await seconds("Stood still at least")) >= 4);

  // More queues have stood still than a witness lists, and then a longer one forms.
  await ask("stall many");
  await see(page, "#waits", "there are more");
  await see(page, "#waits tr:nth-child(11)", "many/");
  await page.waitForTimeout(2000);
  await ask("crowd");
  await see(page, "#queues tr:nth-child(2)", /crowded\s*7/);

  assert.deepEqual(await places(), before, "the leader and what is safe to stop stay in place");
  assert.ok(await page.locator("#state + #nodes").isVisible(), "and come first");
  await checkWidths(page, "waits");
  assert.deepEqual(faults, []);
});
