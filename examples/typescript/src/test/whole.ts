// A job that writes must set, delete or keep each of its exclusive records.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import type { Grant } from "../agent.js";
import { agent, Deaf, limit, put, socket } from "./rig.js";

test("half a job is not saved, and its id is marked as failed", limit, async () => {
  const exclusive = ["half/payer", "half/payee"];
  const hidesAFailure = async (grant: Grant) => {
    const amounts = [Promise.resolve("-25"), Promise.reject(new Error("no rate"))];
    await Promise.allSettled(exclusive.map(async (name, n) => grant.set(name, String(await amounts[n]))));
  };
  const commits = (grant: Grant) => hidesAFailure(grant).then(() => grant.commit());
  const jobs: Record<string, (grant: Grant) => unknown> = {
    hidesAFailure,
    deletes: (grant) => grant.delete("half/payer"),
    commits,
    releases: (grant) => commits(grant).finally(() => grant.release()),
    hidesTheRefusal: (grant) => commits(grant).catch(() => {}),
  };
  const leftOut = { name: "TypeError", message: /keep each.*left out "half\/payee", so no record was written$/ };
  await put({ "half/payer": "100" });
  for (const [kind, job] of Object.entries(jobs)) {
    for (const caller of [agent, new Deaf(socket)]) {
      const locks = { exclusive, once: `half ${kind} ${caller.constructor.name}` };
      await assert.rejects(caller.update(locks, job), leftOut, locks.once);
      const repeat = agent.update(locks, () => assert.fail("it has run again"));
      await assert.rejects(repeat, { code: "failed_precondition", reason: "job-failed" }, locks.once);
    }
    await assert.rejects(agent.update({ exclusive }, job), leftOut, kind);
  }
  assert.deepEqual(await agent.get(exclusive), ["100", undefined]);
});

test("a job is saved if it accounts for each record, or has no write and no id", limit, async () => {
  const exclusive = ["whole/set", "whole/deleted", "whole/kept"];
  await agent.apply(exclusive.map((name) => ({ name, text: "old" })));
  await agent.update({ exclusive }, () => {});
  await agent.update({ exclusive, once: "declines" }, (grant) => exclusive.map((name) => grant.keep(name)));
  await agent.update({ exclusive, shared: ["whole/read"], once: "whole" }, (grant) => {
    grant.set("whole/set", "1");
    grant.delete("whole/deleted");
    grant.keep("whole/kept");
  });
  assert.deepEqual(await agent.get(exclusive), ["1", undefined, "old"]);
  await agent.apply([{ name: "whole/kept", text: "not written since", ifVersion: 1n }]);
});

test("a grant of acquire need not keep", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["own/set", "own/guard"] });
  grant.set("own/set", "1");
  await grant.commit();
  assert.deepEqual(await agent.get(["own/set"]), ["1"]);
});

test("a job that stops for a lost grant is run again", limit, async () => {
  let runs = 0;
  await agent.update({ exclusive: ["stops/a", "stops/b"], once: "stops", maxAgeMs: 1000 }, async (grant) => {
    grant.set("stops/a", "1");
    if (++runs > 1) {
      grant.set("stops/b", "1");
    } else if (!grant.lost.aborted) {
      await once(grant.lost, "abort");
    }
  });
  assert.deepEqual(await agent.get(["stops/a", "stops/b"]), ["1", "1"]);
});

test("a wrong keep saves nothing, and spends no id", limit, async () => {
  const locks = { exclusive: ["wrong/a"], once: "wrong keep" };
  for (const kept of ["wrong/a", "wrong/not held"]) {
    const job = async (grant: Grant) => {
      grant.set("wrong/a", "1");
      await Promise.allSettled([(async () => grant.keep(kept))()]);
    };
    await assert.rejects(agent.update(locks, job), { code: "invalid_argument" }, kept);
  }
  assert.equal(await agent.update(locks, (grant) => grant.keep("wrong/a")), undefined);
});

test("a batch refuses whole just what the agent refuses of one job", limit, async () => {
  const add = (name: string, more = {}) => ({ name, add: 1n, ...more });
  const put = (name: string, size: number) => ({ name, text: "v".repeat(size) });
  const many = <T>(count: number, one: (name: string) => T) => Array.from({ length: count }, (_, n) => one(`b/${n}`));
  const huge = { add: 2n ** 63n - 1n };
  const changes = [
    ...[[], [add("")], [add("\0a")], [add("n".repeat(256))], [add("n".repeat(257))], [add("b/a"), put("b/a", 0)]],
    ...[[{ ...put("b/p", 0), atLeast: 0n }], [put("b/p", 65_536)], [put("b/p", 65_537)], [add("b/a"), add("b/a")]],
    ...[0n, 1n].map((ifVersion) => [add("b/v", { ifVersion: 0n }), add("b/v"), add("b/v", { ifVersion })]),
    [add("b/h", huge), add("b/h", huge), add("b/h", huge)],
    ...[many(16, (name) => put(name, 65_536)), many(16_384, add), many(6000, (name) => add(name.padEnd(250)))],
  ];
  const ids = [{ once: "" }, { once: "i".repeat(255) }, { once: "i".repeat(256) }, { issued: new Date(9e11) }];
  const jobs = [...changes.map((list) => ({ changes: list })), ...ids.map((id) => ({ changes: [add("b/a")], ...id }))];
  const codeOf = (call: Promise<unknown>) =>
    call.then(
      () => "ok",
      (error) => error.code,
    );
  for (const [n, given] of jobs.entries()) {
    const [name, job] = [`before/${n}`, { once: `batched ${n}`, ...given }];
    const inBatch = await codeOf(agent.batch([{ once: name, changes: [add(name)] }, job]));
    const alone = await codeOf(agent.call("Apply", { ...job, text: true }));
    const [first] = await agent.get([name]);
    assert.deepEqual([n, inBatch, first], alone === "already_exists" ? [n, "ok", "1"] : [n, alone, undefined]);
  }
});
