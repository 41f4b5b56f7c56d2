// The manual's example, as printed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { agent, limit, put, socket } from "./rig.js";

test("the manual's example runs", limit, async () => {
  const printed = /```ts\n(.*?)```/s.exec(readFileSync("../../docs/wrappers.md", "utf8"))?.[1] ?? "";
  const program = printed
    .replace('"lockledger"', JSON.stringify(import.meta.resolve("lockledger")))
    .replace("cluster/worker/agent.sock", socket);
  await put({ "acct/1": "100" });
  await import(`data:text/javascript,${encodeURIComponent(program)}`);
  assert.equal(String((await agent.get(["acct/1"]))[0]), "175");
});
