// Whose an error is, what it says was written, and what calls take from their process.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, promisify } from "node:util";
import { Agent, AgentError } from "../agent.js";
import { Attempts } from "../attempts.js";
import { kinds } from "../wire.js";
import { relay, unchanged } from "./relay.js";
import { agent, binary, dir, limit, socket } from "./rig.js";

/** Runs source to its end in a process that may have so many open files, with `agent` defined. */
async function outputOf(source: string, files: number): Promise<string> {
  const head = `import { Agent } from "./dist/agent.js"; const agent = new Agent(${JSON.stringify(socket)});`;
  const script = `ulimit -n ${files} && exec node --input-type=module -e "$0"`;
  const env = { ...process.env, UV_THREADPOOL_SIZE: "1" };
  return (await promisify(execFile)("sh", ["-c", script, head + source], { env, timeout: 30_000 })).stdout.trim();
}

/** Starts a second agent on TCP. The token is as its file has it. */
async function listen(t: TestContext): Promise<{ host: string; port: number; token: string; pid: number }> {
  const tcp = spawn(binary, ["agent", "--profile", join(dir, "c/worker"), "--listen", "127.0.0.1:0"]);
  const exited = once(tcp, "exit");
  t.after(() => {
    tcp.kill();
    return exited;
  });
  const [ready] = await once(createInterface({ input: tcp.stdout }), "line");
  const token = readFileSync(join(dir, "c/worker/agent.token"), "utf8");
  return { host: "127.0.0.1", port: Number(ready.split(":").pop()), token, pid: Number(tcp.pid) };
}

test("what a job throws is passed on", limit, async () => {
  for (const error of [new AgentError("unknown", "its own"), new AgentError("aborted", "its own")]) {
    let runs = 0;
    const job = () => Promise.reject(++runs === 1 ? error : new Error("it has run again"));
    await assert.rejects(agent.update({ exclusive: ["throws"], once: "throws" }, job), (thrown) => thrown === error);
  }
});

test("a signal ends the wait", limit, async () => {
  const holder = await agent.acquire({ exclusive: ["timed"], maxAgeMs: 20_000 });
  const [signal, add] = [AbortSignal.timeout(200), [{ name: "timed", add: 1n }]];
  const update = agent.update({ exclusive: ["timed"] }, () => assert.fail("it has run"), 60_000, signal);
  await assert.rejects(update, (error: AgentError) => error.code === "unavailable" && error.cause === signal.reason);
  await assert.rejects(agent.apply(add, undefined, 60_000, signal), { code: "unavailable" });
  await assert.rejects(agent.apply(add, "timed", 60_000, AbortSignal.timeout(1000)), { code: "unknown" });
  await holder.release();
});

test("pauses grow while a job is refused", limit, async () => {
  let tries = 0;
  const refused = () => Promise.reject(new AgentError("unavailable", `try ${++tries}`));
  await assert.rejects(new Attempts(false, 1000, undefined).run(refused), { code: "unavailable" });
  assert.ok(tries <= 6, `${tries} tries in a second`);
});

test("the time for retries counts from the first failure", limit, async () => {
  let tries = 0;
  await new Attempts(false, 50, undefined).run(async () => {
    if (++tries === 1) {
      await sleep(100);
      throw new AgentError("unavailable", "the agent has restarted");
    }
  });
  assert.equal(tries, 2);
});

test("a write is not sent again after its stream has broken, whatever the program's limits", limit, async (t) => {
  const { path, calls } = await relay(t, unchanged, (kind, body) => (kind === kinds.Apply ? "cut" : body));
  const source = `
    import http from "node:http";
    http.Agent.defaultMaxSockets = 1;
    const client = new Agent(${JSON.stringify(path)});
    client.get(["paid"]);
    await client.apply([{ name: "paid", add: 1n }]).catch((error) => console.log(error.code));`;
  assert.equal(await outputOf(source, 1024), "unknown");
  assert.deepEqual([calls.filter((kind) => kind === kinds.Apply).length, await agent.get(["paid"])], [1, ["1"]]);
});

test("a write is unknown only once it has left", limit, async (t) => {
  const path = join(dir, "mute");
  const apply = () => new Agent(path).apply([{ name: "unsent", add: 1n }], undefined, 0);
  await assert.rejects(apply(), { code: "unavailable" });
  const mute = createServer((connection) => connection.once("data", () => connection.destroy())).listen(path);
  t.after(() => mute.close());
  await once(mute, "listening");
  await assert.rejects(apply(), { code: "unavailable" });
  const cutting = await relay(t, (kind, body) => (kind === kinds.Apply ? "cut" : body));
  await assert.rejects(new Agent(cutting.path).apply([{ name: "unsent", add: 1n }]), { code: "unknown" });
});

test("a write to an agent that has died since the last call is not unknown", limit, async (t) => {
  const at = await listen(t);
  const [remote, add] = [new Agent(at), [{ name: "unsent", add: 1n }]];
  await remote.get(["unsent"]);
  process.kill(at.pid, "SIGKILL");
  // The event loop gets no turn in which to see the death.
  do {
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
  } while (!readFileSync(`/proc/${at.pid}/status`, "utf8").match(/zombie.*Threads:\s+1\n/s));
  await assert.rejects(remote.apply(add, undefined, 0), { code: "unavailable" });
});

test("the agent is reached on TCP with its token, which nothing shows", limit, async (t) => {
  const { token, ...at } = await listen(t);
  assert.deepEqual(await new Agent({ ...at, token }).get(["never written"]), [undefined]);
  await assert.rejects(new Agent({ ...at, token: "wrong" }).get(["never written"]), { code: "unauthenticated" });
  const hidesToken = (value: unknown) => !inspect(value, { depth: null }).includes(token.trim());
  assert.throws(() => new Agent({ ...at, token: token + token }), hidesToken);
  assert.ok(hidesToken(new Agent({ ...at, token })));

  // The refusal comes while a large request is still being written, and the write's failure must not be thrown.
  const large = Array.from({ length: 16 }, (_, n) => ({ name: `large/${n}`, text: "\x01".repeat(65_536) }));
  for (let n = 0; n < 5; n++) {
    await assert.rejects(new Agent({ ...at, token: "wrong" }).apply(large), AgentError);
  }
  await sleep(1000);
});

test("more waiters than files keep their order", limit, async () => {
  const source = `
    import { setTimeout as sleep } from "node:timers/promises";
    const [runs, jobs] = [[], []];
    const first = await agent.acquire({ exclusive: ["ordered"], holdMs: 20_000 });
    for (let n = 0; n < 150; n++) {
      jobs.push(agent.update({ exclusive: ["ordered"] }, () => void runs.push(n)));
      await sleep(5);
    }
    await first.commit();
    await Promise.all(jobs);
    console.log(runs.length, runs.filter((n, place) => n !== place));`;
  assert.equal(await outputOf(source, 64), "150 []");
});

test("a call that must not wait is busy behind one that waits", limit, async () => {
  const source = `
    await agent.acquire({ exclusive: ["crowded"], holdMs: 20_000 });
    Array.from({ length: 64 }, () => agent.acquire({ exclusive: ["crowded"] }));
    agent.acquire({ exclusive: ["crowded", "tried"] });
    await agent.get(["uncrowded"]); // the others are now queued
    const tried = agent.acquire({ exclusive: ["tried"], noWait: true }, AbortSignal.timeout(5000));
    console.log(await tried.catch((error) => error.reason));
    process.exit();`;
  assert.equal(await outputOf(source, 64), "busy");
});

test("a long line of calls does not keep the event loop from its renewals", limit, async () => {
  const holder = await agent.acquire({ exclusive: ["lined"] });
  const before = process.cpuUsage();
  const reads = Promise.allSettled(Array.from({ length: 50_000 }, () => agent.get(["lined"])));
  holder.set("lined", "after");
  await holder.commit();
  const outcomes = await reads;
  assert.ok(process.cpuUsage(before).user < 5e6);
  // Each sees the commit. Those beyond the agent's 25,000 calls may be refused.
  const seen = outcomes.map((read) => (read.status === "fulfilled" ? read.value[0] : read.reason.reason));
  const isRight = (answer: unknown, n: number) => answer === "after" || (answer === "full" && n >= 24_000);
  assert.deepEqual(new Set(seen.filter((answer, n) => !isRight(answer, n))), new Set());
});

test("a holder can read a record that its waiting reads name", limit, async () => {
  const source = `
    const grant = await agent.acquire({ exclusive: ["read by all"] });
    Array.from({ length: 300 }, () => agent.get(["read by all", "rate"]));
    console.log(await agent.get(["rate"], AbortSignal.timeout(20_000)));
    await grant.release();`;
  assert.equal(await outputOf(source, 64), "[ undefined ]");
});

test("waiters leave a holder the files to work and commit", limit, async () => {
  const source = `
    import { closeSync, openSync } from "node:fs";
    import { setImmediate, setTimeout as sleep } from "node:timers/promises";
    Array.from({ length: 48 }, () => openSync("/dev/null"));
    let runs = 0;
    const job = (grant) => {
      grant.lost.throwIfAborted();
      runs++;
      closeSync(openSync("/dev/null"));
      grant.set("hot", String(Number(grant.text("hot") ?? 0) + 1));
    };
    const first = await agent.acquire({ exclusive: ["hot"] });
    const update = () => agent.update({ exclusive: ["hot"], holdMs: 2000 }, job, 0);
    const jobs = Promise.all(Array.from({ length: 100 }, update));
    await sleep(2000); // a hold, which must not count while a call waits for a file
    await agent.get(["cold"]);
    await first.commit();
    await jobs;
    console.log(runs, await agent.get(["hot"]));`;
  assert.equal(await outputOf(source, 128), "100 [ '100' ]");
});

test("calls that wait for many records leave a holder the files to read", limit, async () => {
  const holder = await agent.acquire({ exclusive: Array.from({ length: 128 }, (_, n) => `wanted/${n}`) });
  const source = `
    import { setTimeout as sleep } from "node:timers/promises";
    Array.from({ length: 128 }, (_, n) => agent.acquire({ exclusive: ["wanted/" + n] }));
    await sleep(500);
    console.log(await agent.get(["rate"], AbortSignal.timeout(20_000)));
    process.exit();`;
  assert.equal(await outputOf(source, 128).finally(() => holder.release()), "[ undefined ]");
});

test("a holder can read a record that its waiters would share", limit, async () => {
  const holder = await agent.acquire({ exclusive: ["sought"] });
  const source = `
    import { setTimeout as sleep } from "node:timers/promises";
    Array.from({ length: 128 }, () => agent.acquire({ exclusive: ["sought"], shared: ["rate"] }));
    await sleep(500);
    console.log(await agent.get(["rate"], AbortSignal.timeout(20_000)));
    process.exit();`;
  assert.equal(await outputOf(source, 128).finally(() => holder.release()), "[ undefined ]");
});

test("a call that must not wait gets a file beside waiters", limit, async () => {
  const holder = await agent.acquire({ exclusive: Array.from({ length: 128 }, (_, n) => `taken/${n}`) });
  const source = `
    import { setTimeout as sleep } from "node:timers/promises";
    Array.from({ length: 128 }, (_, n) => agent.acquire({ exclusive: ["taken/" + n] }));
    await sleep(500);
    const grant = await agent.acquire({ exclusive: ["untaken"], noWait: true }, AbortSignal.timeout(20_000));
    console.log(grant.text("untaken"));
    await grant.release();
    process.exit();`;
  assert.equal(await outputOf(source, 128).finally(() => holder.release()), "undefined");
});

test("more holders than files all commit", limit, async () => {
  const source = `
    const grants = await Promise.all(Array.from({ length: 80 }, (_, n) => agent.acquire({ exclusive: ["many/" + n] })));
    console.log((await Promise.all(grants.map((grant) => grant.commit()))).length);`;
  assert.equal(await outputOf(source, 64), "80");
});

test("a holder needs none of the program's pools or settings", limit, async (t) => {
  const at = await listen(t);
  const source = `
    import { execFileSync } from "node:child_process";
    import { open, openSync } from "node:fs";
        http.globalAgent.maxSockets = 1;
    BigInt.prototype.toJSON = function () { return Number(this); };
    const remote = new Agent(${JSON.stringify({ ...at, host: "localhost", token: at.token.trim() })});
    const grant = await remote.acquire({ exclusive: ["pools"] });
    const fifo = ${JSON.stringify(join(dir, "fifo"))};
    execFileSync("mkfifo", [fifo]);
    open(fifo, () => {}); // takes the pool's only thread, until the pipe has a writer
    await grant.commit();
    console.log((await remote.apply([{ name: "pools", add: 2n ** 53n + 1n }])).get("pools"));
    openSync(fifo, "w");`;
  assert.equal(await outputOf(source, 1024), "9007199254740993");
});

test("changes on TCP skip nothing though the clock is ahead by less than a trip", limit, async (t) => {
  const far = new Agent(await listen(t));
  const call = far.call.bind(far);
  far.call = (method, body, signal) => sleep(500).then(() => call(method, body, signal));
  const soon = Date.now() + 400;
  const ahead = t.mock.method(Date, "now", () => soon);
  const feed = far.changes("far/", "", { progress: true });
  ahead.mock.restore();
  await agent.apply([{ name: "far/a", add: 1n }], "far");
  const start = await feed.next();
  const { value } = await agent.changes("far/", start.value.cursor, { untilNow: true }).next();
  assert.equal(value?.once, "far");
});
