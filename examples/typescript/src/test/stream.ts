// What sharing one connection must not cost a call.

import assert from "node:assert/strict";
import { getEventListeners, once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, type Change, type Locks } from "../agent.js";
import { kinds } from "../wire.js";
import { relay, unchanged } from "./relay.js";
import { agent, limit, put } from "./rig.js";

test("a version that was read holds until the next write", limit, async () => {
  await put({ versioned: "a" });
  assert.deepEqual(await agent.read(["versioned"]), [{ text: "a", version: 1n }]);
  for (const name of ["versioned", "unversioned"]) {
    const ifVersion = await agent.update({ shared: [name] }, (grant) => grant.version(name));
    await agent.apply([{ name, text: "b", ifVersion }]);
    await assert.rejects(agent.apply([{ name, text: "c", ifVersion }]), { reason: "condition" });
  }
});

test("thousands of jobs under one signal are each done once", limit, async () => {
  const { signal } = new AbortController();
  const names = Array.from({ length: 2000 }, (_, n) => `tasks/${n % 100}`);
  const count = (name: string) =>
    agent.update(
      { exclusive: [name] },
      (grant) => grant.set(name, String(Number(grant.text(name) ?? 0) + 1)),
      0,
      signal,
    );
  const jobs = names.map(count);
  assert.equal(getEventListeners(signal, "abort").length, 1);
  await Promise.all(jobs);
  assert.equal(getEventListeners(signal, "abort").length, 0);
  assert.deepEqual(new Set(await agent.get(names)), new Set(["20"]));
});

test("a bad call is refused, and costs no other its grant", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["bystander"] });
  const changes: object[] = [{}, { text: null }, { text: 5 }, { text: "\ud800" }, { delete: false }, { bytes: "*" }];
  changes.push({ add: 1, atleast: 0 }, { add: 1, atLeast: 0, at_least: -9 }, { add: 1, text: "" }, { add: true });
  changes.push({ add: 0.5 }, { add: 2n ** 63n }, { add: "010" }, { add: 1, ifVersion: -1 }, { text: "", atLeast: 0 });
  for (const change of [...changes, { add: 1, name: "n".repeat(70_000) }]) {
    await assert.rejects(agent.apply([{ name: "bad", ...change } as Change]), { code: "invalid_argument" });
  }
  const dates = [
    new Date(0),
    "2027-02-30T00:00:00Z",
    "2027-01-01",
    "0001-01-01T00:00:00Z",
    "9999-01-01T00:00:00Z",
    null,
  ];
  const locks = [{ issued: new Date() }, { once: "" }, { shared: "ab" }, { holdMs: -1 }, { nowait: true }];
  for (const lock of [...locks, ...dates.map((issued) => ({ once: "bad", issued }))]) {
    await assert.rejects(agent.acquire({ exclusive: ["bad"], ...lock } as Locks), { code: "invalid_argument" });
  }
  await assert.rejects(agent.apply([{ name: "bad", text: "x".repeat(9 << 20) }]), { code: "resource_exhausted" });
  await assert.rejects(agent.get(Array(70_000).fill("bad")), { code: "resource_exhausted" });
  await grant.commit();
  assert.deepEqual(await agent.get(["bad"]), [undefined]);
});

test("text of any kind and size comes back as it was", limit, async () => {
  const names = ["__proto__", ...Array.from({ length: 15 }, (_, n) => `größe/😀/${n}`)];
  const text = `\ufeff${"\0é".repeat(20_000)}`;
  const saved = await agent.apply(names.map((name) => ({ name, text })));
  assert.deepEqual(saved, new Map(names.map((name) => [name, text])));
  assert.deepEqual(await agent.get(names), Array(16).fill(text));
});

test("clients share a stream", limit, async (t) => {
  const { path, streams } = await relay(t);
  for (let n = 0; n < 20; n++) {
    await new Agent(path).get(["shared stream"]);
  }
  assert.equal(streams.length, 1);
});

test("a grant that comes after its call gave up is released", limit, async (t) => {
  const impatience = new AbortController();
  const { path } = await relay(t, unchanged, (kind, body) => {
    if (kind === kinds.Acquire) {
      impatience.abort();
    }
    return body;
  });
  const acquire = new Agent(path).acquire({ exclusive: ["too late"], holdMs: 60_000 }, impatience.signal);
  await assert.rejects(acquire, { code: "unavailable" });
  assert.deepEqual(await agent.get(["too late"], AbortSignal.timeout(30_000)), [undefined]);
});

test("a call that gives up leaves the queue", limit, async () => {
  const reader = await agent.acquire({ shared: ["left"] });
  await assert.rejects(agent.acquire({ exclusive: ["left"] }, AbortSignal.timeout(200)), { code: "unavailable" });
  assert.deepEqual(await agent.get(["left"], AbortSignal.timeout(30_000)), [undefined]);
  await reader.release();
});

test("a write is not sent into a stream that has died unseen", limit, async (t) => {
  let dead = false;
  const { path, streams } = await relay(t, (_, body) => (dead && streams.length === 1 ? "cut" : body));
  await new Agent(path).get(["unseen"]);
  await sleep(100);
  dead = true;
  assert.equal((await new Agent(path).apply([{ name: "unseen", add: 1n }], undefined, 0)).get("unseen"), "1");
});

test("a try is not told busy by itself", limit, async (t) => {
  async function losing(answers: number): Promise<Agent> {
    const { path } = await relay(t, unchanged, (kind, body) =>
      kind === kinds.Acquire && answers-- > 0 ? "cut" : body,
    );
    return new Agent(path);
  }
  const tried = (name: string) => ({ exclusive: [name], noWait: true, holdMs: 60_000 });
  await assert.rejects((await losing(1)).acquire(tried("tried")), { code: "unavailable" });
  const update = (await losing(2)).update(tried("tried again"), () => {});
  await assert.rejects(update, { code: "unavailable" });
});

test("a grant is lost as soon as its stream ends", limit, async (t) => {
  const { path, streams } = await relay(t);
  const grant = await new Agent(path).acquire({ exclusive: ["cut off"] });
  streams[0]?.destroy();
  await once(grant.lost, "abort");
  await assert.rejects(grant.commit(), { code: "aborted" });
});

test("the calls of agent.proto can still be made by name", limit, async () => {
  const { grant, validMs } = await agent.call("Acquire", { exclusive: ["raw"], holdMs: 1000, text: true });
  assert.ok(Number(validMs) && Number((await agent.call("Renew", { grant })).validMs));
  assert.deepEqual(await agent.call("Watch", { grant }), { lost: true });
  await assert.rejects(agent.call("Release", { grant }), { code: "not_found" });
});

test("a commit passes new calls", limit, async (t) => {
  const { path, calls } = await relay(t);
  const relayed = new Agent(path);
  const grant = await relayed.acquire({ exclusive: ["passing"] });
  const reads = Array.from({ length: 3000 }, (_, n) => relayed.get([`passed/${n}`]));
  await grant.commit();
  assert.equal((await Promise.all(reads)).length, 3000);
  const ahead = calls.slice(0, calls.indexOf(kinds.Commit)).filter((kind) => kind === kinds.Get);
  assert.ok(ahead.length <= 512, `${ahead.length} calls were ahead of it`);
});

test("calls that wait for a lock keep no other back", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["awaited"] });
  const reads = Array.from({ length: 3000 }, () => agent.get(["awaited"]));
  await agent.get(["not awaited"]);
  await grant.release();
  await Promise.all(reads);
});
