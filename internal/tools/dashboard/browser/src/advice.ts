// Advice that is too long for its banner opens at a click or a tap.

import assert from "node:assert/strict";
import { visit } from "./visit.js";

const [url] = process.argv.slice(2);
assert.ok(url);

await visit(url, async (page) => {
  const advice = page.locator("#state");
  const clipped = () => advice.evaluate((e) => e.scrollHeight > e.clientHeight);
  for (const [width, press] of [
    [390, "tap"],
    [1360, "click"],
  ] as const) {
    await page.setViewportSize({ width, height: 800 });
    await page.reload();
    assert.ok(await clipped(), `the advice is long at a width of ${width}`);
    await advice[press]();
    await page.locator("#state:focus").waitFor();
    assert.ok(!(await clipped()), `a ${press} opens it`);
  }
});
