// A job is over when it returns, and its result is plain data.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Agent, AgentError, type Grant } from "../agent.js";
import { agent, Deaf, limit, socket } from "./rig.js";

const refused = { name: "TypeError", message: /plain data.*no record was written$/ };

/** Checks that no record was written, and that a repeat is neither run nor told that it is done. */
async function assertFailed(locks: { exclusive: string[]; once: string }): Promise<void> {
  assert.deepEqual(new Set(await agent.get(locks.exclusive)), new Set([undefined]));
  const repeat = agent.update(locks, () => assert.fail("it has run again"));
  await assert.rejects(repeat, { code: "failed_precondition", reason: "job-failed" });
}

test("plain data is returned as it is", limit, async () => {
  let deep: unknown[] = [];
  for (let n = 0; n < 100_000; n++) {
    deep = [deep];
  }
  const result: unknown[] = [undefined, null, true, 0.5, 1n, "a", Buffer.of(1), new Date(), Object.create(null), deep];
  result.push({ result }, new Map([[[1], new Set([2])]]));
  const job = async (grant: Grant) => {
    grant.keep("plain");
    return result;
  };
  assert.ok((await agent.update({ exclusive: ["plain"], once: "plain" }, job)) === result);
  await assert.rejects(agent.acquire({ exclusive: ["plain"], once: "plain" }), { code: "already_exists" });
});

test("any other result is never run, and fails its job", limit, async () => {
  let runs = 0;
  const run = () => ++runs;
  function* lazily() {
    yield run();
  }
  const results: Record<string, unknown> = {
    generator: lazily(),
    listing: agent.names("lazy/"),
    function: run,
    // biome-ignore lint/suspicious/noThenProperty: it stands for a query that runs when it is awaited
    thenable: { then: (resolve: (value: number) => void) => resolve(run()) },
    iterable: { [Symbol.iterator]: lazily },
    getter: Object.defineProperty({}, "rows", { get: run }),
    proxy: new Proxy({}, new Proxy({}, { get: () => void run() })),
    subclass: new (class Rows extends Array {})(),
    promises: [Promise.resolve(1)],
    "deep value": [1, { a: new Map([[2, [lazily()]]]) }],
    key: new Map([[lazily(), 1]]),
    member: new Set([lazily()]),
  };
  for (const [kind, result] of Object.entries(results)) {
    for (const sets of [false, true]) {
      const locks = { exclusive: ["lazy/a", "lazy/b"], once: `${kind} ${sets}` };
      const job = (grant: Grant) => {
        if (sets) {
          grant.set("lazy/a", "75");
        }
        return result;
      };
      await assert.rejects(agent.update(locks, job), refused, kind);
      await assertFailed(locks);
    }
  }
  const withoutID = agent.update({ exclusive: ["lazy/a"] }, async (grant) => [grant.set("lazy/a", "75"), lazily()]);
  await assert.rejects(withoutID, refused);
  assert.deepEqual([runs, await agent.get(["lazy/a"])], [0, [undefined]]);
});

test("a refused job is not run again, though its mark is lost", limit, async () => {
  let [runs, lapses] = [0, 1];
  const job = () => [++runs].values();
  const lapsing = new Agent(socket);
  lapsing.call = (method, body, signal) =>
    method === "MarkFailed" && lapses-- > 0
      ? Promise.reject(new AgentError("aborted", "the grant is lost"))
      : agent.call(method, body, signal);
  for (const faulty of [new Deaf(socket), lapsing]) {
    const locks = { exclusive: ["unmarked"], once: `unmarked ${runs}` };
    await assert.rejects(faulty.update(locks, job), refused);
    await assertFailed(locks);
  }
  assert.equal(runs, 2);
  lapses = 1;
  const unmarked = lapsing.update({ exclusive: ["unmarked"], once: "unmarked" }, job, 0);
  await assert.rejects(unmarked, /may not be marked as failed: aborted/);
});

test("a job whose body has not run spends no id", limit, async () => {
  function* lazily(grant: Grant) {
    yield grant.set("lazy", "1");
  }
  async function* later(grant: Grant) {
    yield* lazily(grant);
  }
  const locks = { exclusive: ["lazy"], once: "lazy" };
  await assert.rejects(agent.update(locks, lazily), TypeError);
  await assert.rejects(agent.update(locks, later), TypeError);
  await assert.rejects(agent.update({ shared: ["lazy"] }, lazily), TypeError);
  await agent.update(locks, (grant) => grant.set("lazy", "2"));
  assert.deepEqual(await agent.get(["lazy"]), ["2"]);
});

test("a job that has committed is not refused, and its late write throws", limit, async () => {
  function* late(grant: Grant) {
    yield grant.set("too late", "1");
  }
  const locks = { exclusive: ["too late"], once: "too late" };
  const rest = await agent.update(locks, async (grant) => {
    grant.keep("too late");
    await grant.commit();
    return late(grant);
  });
  assert.throws(() => rest.next(), /after the grant has ended/);
});

test("a write after the job has returned throws, and is not saved", limit, async () => {
  let leftover = Promise.resolve();
  await agent.update({ exclusive: ["leftover"] }, (grant) => {
    const write = Promise.resolve().then(() => grant.set("leftover", "1"));
    leftover = assert.rejects(write, /is changed after/);
  });
  await leftover;
  assert.deepEqual(await agent.get(["leftover"]), [undefined]);
});
