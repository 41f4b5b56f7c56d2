// An agent whose key is confined to a prefix.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { Agent } from "../agent.js";
import { binary, dir, limit, start, stop } from "./rig.js";

test("a refusal names the prefix", limit, async (t) => {
  const run = (...args: string[]) => execFileSync(binary, args, { encoding: "utf8", stdio: "pipe" }).trim();
  const profile = `${dir}/bank`;
  const key = run("keygen", "--dir", profile);
  run("enrol", "--owner", `${dir}/c/owner`, "--role", "worker", "--key", key, "--out", profile, "--write", "bank/");
  const confined = await start(binary, "agent", "--profile", profile);
  t.after(() => stop(confined, "SIGKILL"));
  const bank = new Agent(`${profile}/agent.sock`);
  const denied = { code: "permission_denied", message: /"bank\/"/ };
  await assert.rejects(bank.get(["other/1"]), denied);
  await assert.rejects(bank.changes("other/", await bank.cursor()).next(), denied);
  await assert.rejects(bank.apply([{ name: "bank/1", text: "" }], "other/1"), denied);
  await assert.rejects(bank.callOff("other/1"), denied);
  await assert.rejects(bank.acquire({ exclusive: ["other/1"] }), denied);
  await bank.apply([{ name: "bank/1", text: "own" }], "bank/pay-1");
  assert.deepEqual(await bank.get(["bank/1"]), ["own"]);
});
