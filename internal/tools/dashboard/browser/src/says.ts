// Checks what the page says, as the test directs. Each step is a search or an address, a selector and a pattern.

import assert from "node:assert/strict";
import { ask, search, see, visit } from "./visit.js";

const [url, ...steps] = process.argv.slice(2);
assert.ok(url);

await visit(url, async (page) => {
  for (const step of steps) {
    const [where = "", selector = "", pattern = ""] = step.split(" | ");
    const [verb, argument = ""] = where.split(/ (.*)/);
    if (verb === "search") {
      await search(page, argument);
    } else if (verb === "ask") {
      await ask(argument);
    } else if (verb === "open") {
      await page.goto(url + argument);
    }
    await see(page, selector, new RegExp(pattern, "s"));
  }
});
