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

test("a job is saved if it accounts for each record, or writes none", limit, async () => {
  const exclusive = ["whole/set", "whole/deleted", "whole/kept"];
  await agent.apply(exclusive.map((name) => ({ name, text: "old" })));
  await agent.update({ exclusive, once: "declines" }, () => {});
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
  assert.equal(await agent.update(locks, (grant) => grant.text("wrong/a")), undefined);
});
