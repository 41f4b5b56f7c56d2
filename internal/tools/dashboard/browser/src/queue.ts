// Watches a queue change hands, and finds and evicts its holder with nothing but what the page gives.

import assert from "node:assert/strict";
import { ask, checkWidths, search, see, visit } from "./visit.js";

const url = process.argv[2];
assert.ok(url);

await visit(url, async (page, faults) => {
  const selected = () => page.evaluate(() => String(getSelection()));
  const row = (session: string, end: string) => see(page, "#timeline tr", new RegExp(`${end}\\s*${session}`));
  const refreshed = async () => {
    const at = await page.locator("main").getAttribute("data-at");
    await page.locator(`main:not([data-at="${at}"])`).waitFor();
  };

  await see(page, "#queues", "Nobody holds or waits");
  const sessions: string[] = [];
  for (const waiting of [0, 1, 2, 3]) {
    sessions.push((await ask("join")).slice(0, 16));
    await see(page, "#queues [data-label=Waiting]", String(waiting));
  }
  const [first, impatient, second, third] = sessions;
  assert.ok(first && impatient && second && third);
  await see(page, "#waits tr", new RegExp(`\\ds\\s*(\\d+s)?\\s*3\\s*${first} to write`));
  await checkWidths(page, "overview");

  await search(page, await page.locator("#waits a").innerText());
  await see(page, "#state + #record .answer", `Held by ${first}`);
  await row(first, "still holds");
  await row(impatient, "still waits");
  await ask(`give up: ${impatient}`);
  await row(impatient, "gave up");

  // A paged timeline goes on too, and a selection neither stops it nor turns into another session.
  const ticket = (await page.locator("#record [data-label=Ticket]").first().innerText()).trim();
  await page.goto(`${page.url()}&ticket=${ticket}`);
  await page.locator("#record .answer .id").click();
  await refreshed();
  assert.equal(await selected(), first);
  await ask("release");
  await see(page, "#record .answer", `Held by ${second}`);
  assert.equal(await selected(), "");
  for (const _ of ["live", "reloaded"]) {
    await row(first, "released");
    await row(second, "still holds");
    await page.reload();
  }
  await checkWidths(page, "record");

  await page.setViewportSize({ width: 390, height: 800 });
  // Just after a reload, the page may still be asking the witnesses.
  const holder = await page.waitForFunction(() => {
    document.querySelector("#state span")?.append("Note: a witness is behind. ".repeat(40));
    return document.querySelector("#record .answer")?.getBoundingClientRect().bottom;
  });
  assert.ok(
    ((await holder.jsonValue()) as number) < 400,
    "the holder is at the top of a phone's screen, whatever advice there is",
  );
  const timeline = page.url();
  await page.locator("#record .answer .id").click();
  await search(page, await selected());
  await see(page, "#session tr", /acct[\s\S]*holds to write/);
  await checkWidths(page, "session");
  await page.locator("#session p .id").click();
  assert.equal(await selected(), `lockledger evict ${second}`);
  await ask(`run: ${await selected()}`);
  await see(page, "#session", "It holds nothing");
  await page.goto(timeline);
  await see(page, "#record .answer", `Held by ${third}`);
  await row(third, "still holds");

  // No touch, hover or selection holds a card still.
  await page.locator("#nodes td").first().tap();
  await page.locator("#queues a").hover();
  await page.evaluate(() => getSelection()?.selectAllChildren(document.body));
  await see(page, "#nodes [data-label='Safe to stop']", "yes");
  await ask("stop witnesses");
  await see(page, "#state.bad", "no witness answers");
  await see(page, "#evidence", "is not known");
  assert.doesNotMatch(await page.locator("main").innerText(), /Serving|yes|Held by|still holds|\d records|Nobody/);
  await checkWidths(page, "outage");
  assert.deepEqual(faults, []);
});
