// The manual's example, as printed. It has a cluster of its own, since other tests use the same ids.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Agent } from "../agent.js";
import { binary, dir, limit, start, stop } from "./rig.js";

test("the manual's example runs", limit, async (t) => {
  const cluster = await start(binary, "up", "--dir", join(dir, "cluster"), "--witnesses", "3");
  t.after(() => stop(cluster, "SIGTERM"));
  const server = await start(binary, "agent", "--profile", join(dir, "cluster/worker"));
  t.after(() => stop(server, "SIGKILL"));
  const socket = "cluster/worker/agent.sock";
  const agent = new Agent(join(dir, socket));

  const printed = /```ts\n(.*?)```/s.exec(readFileSync("../../docs/wrappers.md", "utf8"))?.[1] ?? "";
  const program = printed
    .replace('"lockledger"', JSON.stringify(import.meta.resolve("lockledger")))
    .replace(socket, join(dir, socket));
  await agent.apply([{ name: "acct/1", add: 100n }]);
  await import(`data:text/javascript,${encodeURIComponent(program)}`);
  assert.equal(String((await agent.get(["acct/1"]))[0]), "175");
});
