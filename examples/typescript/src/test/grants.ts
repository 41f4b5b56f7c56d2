// Keeping, losing and ending a grant.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, AgentError, type Grant } from "../agent.js";
import { agent, Deaf, limit, server, socket, start, stop, suspend } from "./rig.js";

test("a worker that dies frees its lock long before its hold ends, though its child lives", {
  timeout: 30_000,
}, async () => {
  const holder = await start(
    "node",
    "--input-type=module",
    "-e",
    `import { spawn } from "node:child_process";
     import { Agent } from "./dist/agent.js";
     await new Agent(process.argv[1]).acquire({ exclusive: ["held"], holdMs: 60000 });
     setTimeout(() => {
       spawn("sh", ["-c", "while echo holding; do sleep 0.2; done"], { stdio: "inherit" });
     }, 500);`,
    socket,
  );
  await assert.rejects(agent.acquire({ shared: ["held"], noWait: true }), { code: "failed_precondition" });
  await stop(holder, "SIGKILL");
  await agent.call("Get", { names: ["held"], text: true });
  holder.stdout?.destroy(); // which ends the child
});

test("a grant outlasts its hold, and is given up if the agent hangs", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["long"], holdMs: 1000 });
  await sleep(1500);
  assert.equal(grant.lost.aborted, false);
  server.kill("SIGSTOP");
  await once(grant.lost, "abort");
  server.kill("SIGCONT");
});

test("a job that blocks past its hold sees the loss, and is run again with a higher token", limit, async () => {
  const runs: { token: bigint; lost: boolean }[] = [];
  await agent.update({ exclusive: ["slow"], holdMs: 1000 }, (grant) => {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, runs.length === 0 ? 1500 : 0);
    runs.push({ token: grant.token("slow"), lost: grant.lost.aborted });
    grant.set("slow", `run ${runs.length}`);
  });
  const [first, second] = runs;
  assert.ok(first?.lost && second?.lost === false && second.token > first.token);
  assert.deepEqual(await agent.get(["slow"]), ["run 2"]);
});

test("a job that stops when its grant is lost is not committed, though the agent still holds on", limit, async () => {
  let runs = 0;
  await agent.update({ exclusive: ["half"], once: "half", holdMs: 3000 }, (grant) => {
    grant.set("half", `run ${++runs}`);
    while (runs === 1 && !grant.lost.aborted) {
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    }
  });
  assert.deepEqual(await agent.get(["half"]), ["run 2"]);
});

test("a Renew that is refused is sent again, and loses nothing", limit, async () => {
  const full = new Agent(socket);
  let renewals = 0;
  full.call = (method, body, signal) =>
    method === "Renew" && ++renewals === 1
      ? Promise.reject(new AgentError("unavailable", "the agent is full"))
      : agent.call(method, body, signal);
  const grant = await full.acquire({ exclusive: ["unrenewed"] });
  while (renewals < 2 && !grant.lost.aborted) {
    await sleep(50);
  }
  await grant.commit();
});

test("a job that ends its own grant is not run again", limit, async () => {
  let runs = 0;
  const pay = (by: Agent, end: (grant: Grant) => unknown) => {
    const job = (grant: Grant) => {
      runs++;
      grant.set("own", String(Number(grant.text("own") ?? 0) + 10));
      return end(grant);
    };
    return by.update({ exclusive: ["own"] }, job, 2000);
  };
  await pay(agent, (grant) => grant.commit());
  await pay(agent, (grant) => void grant.commit());
  await assert.rejects(
    pay(agent, (grant) => grant.release()),
    { code: "not_found" },
  );
  await assert.rejects(
    pay(new Deaf(socket), (grant) => grant.commit().catch(() => {})),
    { code: "unknown" },
  );
  assert.deepEqual([runs, await agent.get(["own"])], [4, ["30"]]);
});

test("the time of a suspend counts", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["asleep"], holdMs: 60_000 });
  suspend(70);
  const lost = grant.lost.aborted;
  await grant.release();
  assert.ok(lost);
});

test("a signal that the job has kept shows the loss without a turn of the event loop", limit, async () => {
  const looks = [
    (lost: AbortSignal) => assert.ok(lost.aborted),
    (lost: AbortSignal) => assert.ok(lost.reason),
    (lost: AbortSignal) => assert.throws(() => lost.throwIfAborted()),
  ];
  for (const look of looks) {
    const grant = await agent.acquire({ exclusive: ["kept"], holdMs: 60_000 });
    try {
      const { lost } = grant;
      suspend(70);
      look(lost);
      await assert.rejects(grant.commit(), { code: "aborted" });
    } finally {
      await grant.release();
    }
  }
});

test("a Renew that gets no answer is sent again before the grant is lost", limit, async () => {
  const stuck = new Agent(socket);
  let renewals = 0;
  stuck.call = async (method, body, signal) => {
    if (method === "Renew" && ++renewals === 1 && signal) {
      await once(signal, "abort");
    }
    return agent.call(method, body, signal);
  };
  const grant = await stuck.acquire({ exclusive: ["stuck"], holdMs: 10_000, leaseMs: 15_000 });
  while (renewals < 2 && !grant.lost.aborted) {
    await sleep(50);
  }
  await grant.commit();
});

test("a job that hides the refusal of one of its steps is not committed", limit, async () => {
  // @ts-expect-error: only other clients write such a value
  await agent.call("Apply", { changes: [{ name: "no text", bytes: "/w==" }] });
  const locks = { exclusive: ["hiding", "no text"], once: "hiding" };
  for (const [read, name] of [
    ["text", "not held"],
    ["token", "not held"],
    ["text", "no text"],
  ] as const) {
    const job = async (grant: Grant) => {
      const steps = [async () => grant.set("hiding", "debit"), async () => grant[read](name)];
      await Promise.allSettled(steps.map((step) => step()));
    };
    await assert.rejects(agent.update(locks, job), { code: "invalid_argument" });
  }
  assert.deepEqual(await agent.get(["hiding"]), [undefined]);
});

test("a job that has seen no loss is committed while the agent holds on", limit, async () => {
  const job = (grant: Grant) => {
    suspend(10);
    grant.set("busy", "whole");
  };
  await agent.update({ exclusive: ["busy"], holdMs: 60_000 }, job, 0);
  assert.deepEqual(await agent.get(["busy"]), ["whole"]);
});

test("a copy for another thread or process has nothing of the grant", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["copied"] });
  for (const copy of [structuredClone(grant), JSON.parse(JSON.stringify(grant))]) {
    assert.deepEqual(copy, { released: false });
    assert.throws(() => grant.set.call(copy, "copied", "1"), TypeError);
  }
  await grant.commit();
});
