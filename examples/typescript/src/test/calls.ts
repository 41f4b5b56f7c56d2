// Reads, changes, conditions and the example.

import assert from "node:assert/strict";
import { type ChildProcess, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, type Change } from "../agent.js";
import { commitsIn } from "../changes.js";
import { agent, binary, dir, limit, put, restartAgent, server, socket, stop } from "./rig.js";

const issued = new Date().toISOString();

test("changes come once, with their old values", limit, async () => {
  const following = agent.changes("fed/", await agent.cursor());
  await agent.apply([{ name: "fed/a", text: "" }], "fed-1");
  const { value: first } = await following.next();
  assert.deepEqual([first.once, first.writes], ["fed-1", [{ name: "fed/a", old: undefined, new: "", version: 1n }]]);
  await restartAgent();
  await agent.apply([{ name: "fed/a", delete: true }], "fed-2");
  const { value: second } = await following.next();
  assert.deepEqual(second.writes, [{ name: "fed/a", old: "", new: undefined, version: 2n }]);
  const rest: string[] = [];
  for await (const commit of agent.changes("fed/", first.cursor, { untilNow: true })) {
    rest.push(commit.once);
  }
  assert.deepEqual(rest, ["fed-2"]);
});

test("a partial commit is marked", limit, async () => {
  const after = await agent.cursor();
  await agent.apply([{ name: "parts/a", add: 1n }]);
  const { value: whole } = await agent.changes("parts/", after, { untilNow: true }).next();
  const part = { cursor: "c", once: "", ids: [], binaryIds: [], key: "", writes: [], partial: true }; // an altered client's
  const [marked] = commitsIn({ commits: [part], cursor: "c", done: true, loop: "" }, false);
  assert.deepEqual([whole.partial, marked?.partial], [false, true]);
});

for (const away of ["paused", "restarted"]) {
  test(`changes start at the call though the agent is ${away}`, limit, async () => {
    const add = (id: string) => spawnSync(binary, ["add", "--profile", `${dir}/c/worker`, "away/a", "1", "--once", id]);
    add(`before-${away}`);
    await sleep(500); // the start's doubt is on this side
    server.kill("SIGSTOP");
    const start = agent.changes("away/", "", { progress: true }).next();
    add(`during-${away}`);
    await (away === "paused" ? server.kill("SIGCONT") : restartAgent());
    const { value } = await agent.changes("away/", (await start).value.cursor, { untilNow: true }).next();
    assert.equal(value?.once, `during-${away}`);
  });
}

test("changes start at the call however late the request arrives", limit, async (t) => {
  const slow = new Agent(socket);
  const call = t.mock.method(slow, "call", async (...args: Parameters<Agent["call"]>) => {
    if (args[0] === "Changes") {
      call.mock.restore();
      await agent.apply([{ name: "slow/a", add: 1n }], "slow-during");
      await sleep(500);
    }
    return agent.call(...args);
  });
  await agent.apply([{ name: "slow/a", add: 1n }], "slow-before");
  await sleep(500); // the start's doubt is on this side
  const feed = slow.changes("slow/", "", { progress: true });
  await feed.next();
  await agent.apply([{ name: "slow/a", add: 1n }], "slow-after");
  for await (const commit of feed) {
    if (commit.once) {
      assert.equal(commit.once, "slow-during");
      break;
    }
  }
});

test("changes skip nothing though the clock is ahead and every call is slow", limit, async (t) => {
  const slow = new Agent(socket);
  slow.call = (method, body, signal) => sleep(500).then(() => agent.call(method, body, signal));
  const tomorrow = Date.now() + 86_400_000;
  const ahead = t.mock.method(Date, "now", () => tomorrow);
  const feed = slow.changes("ahead/", "", { progress: true });
  ahead.mock.restore();
  await agent.apply([{ name: "ahead/a", add: 1n }], "ahead-first");
  const start = await feed.next();
  const { value } = await agent.changes("ahead/", start.value.cursor, { untilNow: true }).next();
  assert.equal(value?.once, "ahead-first");
});

test("changes ask for their start before the loop", limit, async (t) => {
  const call = t.mock.method(agent, "call");
  const feed = agent.changes("late/", "", { untilNow: true });
  assert.equal(call.mock.callCount(), 1);
  assert.ok((await feed.next()).done);
  assert.equal(call.mock.callCount(), 2);
});

test("locks shows the label", limit, async () => {
  const grant = await new Agent(socket, { label: "settle-3" }).acquire({ exclusive: ["labelled"] });
  const { stdout } = spawnSync(binary, ["locks", "--profile", `${dir}/c/reader`, "labelled"], { encoding: "utf8" });
  await grant.release();
  assert.match(stdout, /holds .* settle-3/);
});

test("each transfer is posted once, though a worker and the agent are killed", limit, async () => {
  const names = Array.from({ length: 40 }, (_, n) => `acct/${n}`);
  await put(Object.fromEntries(names.map((name) => [name, "100000"])));

  const expected = new Map(names.map((name) => [name, 100_000]));
  const jobs: string[] = [];
  for (let n = 0; n < 600; n++) {
    const [from, to, amount] = [`acct/${n % 40}`, `acct/${(n + 1 + (n % 37)) % 40}`, 1 + (n % 97)];
    expected.set(from, Number(expected.get(from)) - amount).set(to, Number(expected.get(to)) + amount);
    jobs.push(`job-${n} ${from} ${to} ${amount} ${issued}\n`);
  }

  // Some jobs are held back until the hundredth is posted, or a fast worker could be done before the blow.
  const run = async (early = jobs.length, atHundredth?: (worker: ChildProcess) => Promise<unknown>) => {
    const worker = spawn("node", ["dist/worker.js", socket], { stdio: ["pipe", "pipe", "inherit"] });
    const exited = once(worker, "exit");
    worker.stdin.write(jobs.slice(0, early).join(""));
    if (!atHundredth) {
      worker.stdin.end();
    }
    let posted = 0;
    for await (const line of createInterface({ input: worker.stdout })) {
      if (/^\S+ posted$/.test(line) && ++posted === 100) {
        await atHundredth?.(worker);
      }
    }
    await exited;
    return worker.signalCode ?? worker.exitCode;
  };
  assert.equal(await run(300, (worker) => stop(worker, "SIGKILL")), "SIGKILL");
  const first = server;
  const killAgent = async (worker: ChildProcess) => {
    await restartAgent();
    worker.stdin?.end(jobs.slice(550).join(""));
  };
  assert.equal(await run(550, killAgent), 0);
  assert.deepEqual(await Promise.all([run(), run()]), [0, 0]);
  assert.notEqual(server, first);

  const { records } = await agent.call("Get", { names, text: true });
  assert.deepEqual(new Map(names.map((name) => [name, Number(records[name]?.text)])), expected);
});

test("a blank line is skipped, and a blank balance is not zero", limit, async () => {
  await put({ rich: "10", blank: "" });
  const run = (input: string) => spawnSync("node", ["dist/worker.js", socket], { input, encoding: "utf8" });
  assert.equal(run("\n").status, 0);
  assert.match(run("job rich blank 1\n").stderr, /invalid_argument: .*"blank"/);
  assert.equal(run(`big rich acct/0 11 ${issued}\n`).stdout, "big refused\n");
});

test("a transfer from p to p is refused, and writes nothing", limit, async () => {
  await put({ p: "100" });
  const transfer = agent.update({ exclusive: ["p", "p"], once: "p to p" }, (grant) => {
    grant.set("p", String(Number(grant.text("p")) - 25));
    grant.set("p", String(Number(grant.text("p")) + 25));
  });
  await assert.rejects(transfer, { code: "invalid_argument", message: /"p" is written twice/ });
  assert.deepEqual(await agent.get(["p", "never written"]), ["100", undefined]);
});

test("records are deleted by Apply and under a lock", limit, async () => {
  await put({ "gone/1": "a", "gone/2": "b" });
  await assert.rejects(agent.apply([{ name: "gone/1", delete: true, ifVersion: 2n }]), { code: "failed_precondition" });
  await agent.apply([{ name: "gone/1", delete: true, ifVersion: 1n }]);
  await agent.update({ exclusive: ["gone/2"] }, (grant) => grant.delete("gone/2"));
  assert.deepEqual(await agent.get(["gone/1", "gone/2"]), [undefined, undefined]);
});

test("apply returns a value that is not text", limit, async () => {
  const digest = { name: "digest/receipt", bytes: "/wCc" } as unknown as Change;
  const saved = await agent.apply([{ name: "digest/balance", add: 10n }, digest]);
  assert.deepEqual([saved.get("digest/balance"), saved.get("digest/receipt")], ["10", Buffer.of(0xff, 0, 0x9c)]);
});

test("names come in order over several pages", limit, async () => {
  const names = Array.from({ length: 1200 }, (_, n) => `member/${1000 + n}`);
  for (let first = 0; first < names.length; first += 200) {
    await put(Object.fromEntries(names.slice(first, first + 200).map((name) => [name, "0"])));
  }
  const listed = [];
  for await (const name of agent.names("member/")) {
    listed.push(name);
  }
  assert.deepEqual(listed, names);
});

test("a condition that is false, null or empty is refused", limit, async () => {
  await put({ guarded: "500" });
  const debit = { name: "guarded", add: -600n };
  for (const condition of ["atLeast", "ifVersion", "ifExists"]) {
    for (const value of [false, null, undefined, "", Number.NaN, () => 0]) {
      await assert.rejects(agent.apply([{ ...debit, [condition]: value }]), { code: "invalid_argument" });
    }
  }
  for (const id of ["", {}, { once: "" }]) {
    await assert.rejects(agent.apply([debit], id), { code: "invalid_argument" });
  }
  await assert.rejects(agent.apply([{ ...debit, atLeast: 0n }]), { code: "failed_precondition", reason: "condition" });
  assert.deepEqual(await agent.get(["guarded"]), ["500"]);
});
