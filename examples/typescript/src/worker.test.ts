import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import os, { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent, AgentError, type Grant } from "./agent.js";

const dir = mkdtempSync(join(tmpdir(), "worker"));
const [binary, socket] = [join(dir, "lockledger"), join(dir, "c/worker/agent.sock")];
const agent = new Agent(socket);
const limit = { timeout: 60_000 };
let cluster: ChildProcess;
let server: ChildProcess;

/** Returns once the program has printed something. */
async function start(program: string, ...args: string[]): Promise<ChildProcess> {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  await once(child.stdout, "readable");
  assert.ok(child.stdout.read(), `${args[0]} did not start`);
  return child;
}

async function stop(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  child.kill(signal);
  await once(child, "exit");
}

const startAgent = () => start(binary, "agent", "--profile", join(dir, "c/worker"));

const put = (values: Record<string, string>) =>
  agent.update({ exclusive: Object.keys(values) }, (grant) => {
    for (const [name, text] of Object.entries(values)) {
      grant.set(name, text);
    }
  });

before(async () => {
  execFileSync("go", ["build", "-o", binary, "../../cmd/lockledger"], { stdio: "inherit" });
  cluster = await start(binary, "up", "--dir", join(dir, "c"), "--witnesses", "3", "--shards", "2");
  server = await startAgent();
});

after(async () => {
  await Promise.all([stop(server, "SIGKILL"), stop(cluster, "SIGTERM")]);
  rmSync(dir, { recursive: true });
});

test("each transfer is posted once, though a worker and the agent are killed", limit, async () => {
  const names = Array.from({ length: 40 }, (_, n) => `acct/${n}`);
  await put(Object.fromEntries(names.map((name) => [name, "100000"])));

  const expected = new Map(names.map((name) => [name, 100_000]));
  const jobs: string[] = [];
  for (let n = 0; n < 600; n++) {
    const [from, to, amount] = [`acct/${n % 40}`, `acct/${(n + 1 + (n % 37)) % 40}`, 1 + (n % 97)];
    expected.set(from, Number(expected.get(from)) - amount).set(to, Number(expected.get(to)) + amount);
    jobs.push(`job-${n} ${from} ${to} ${amount}\n`);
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
  const restartAgent = async (worker: ChildProcess) => {
    await stop(server, "SIGKILL");
    server = await startAgent();
    worker.stdin?.end(jobs.slice(550).join(""));
  };
  assert.equal(await run(550, restartAgent), 0);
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
  assert.equal(run("big rich acct/0 11\n").stdout, "big refused\n");
});

test("a worker that dies frees its lock long before its hold ends", { timeout: 30_000 }, async () => {
  const holder = await start(
    "node",
    "--input-type=module",
    "-e",
    `import { Agent } from "./dist/agent.js";
     await new Agent(process.argv[1]).acquire({ exclusive: ["held"], holdMs: 60000 });
     setTimeout(() => console.log("holding"), 500);`,
    socket,
  );
  await assert.rejects(agent.acquire({ shared: ["held"], noWait: true }), { code: "failed_precondition" });
  await stop(holder, "SIGKILL");
  await agent.call("Get", { names: ["held"], text: true });
});

test("a grant outlasts its hold, and is given up if the agent hangs", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["long"], holdMs: 1000 });
  await sleep(1500);
  assert.equal(grant.lost.aborted, false);
  server.kill("SIGSTOP");
  await once(grant.lost, "abort");
  server.kill("SIGCONT");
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

/** Loses the reply to each commit, and can then be out of reach. */
class Deaf extends Agent {
  gone = false;
  goes = false;
  override call: Agent["call"] = async (method, body, signal) => {
    if (this.gone) {
      throw new AgentError("unavailable", "gone");
    }
    const reply = await agent.call(method, body, signal);
    if (method === "Commit" || method === "Apply") {
      this.gone = this.goes;
      throw new AgentError("unknown", "no reply");
    }
    return reply;
  };
}

test("a commit without a reply is never repeated, nor reported as unsaved", limit, async () => {
  const deaf = new Deaf(socket);
  const count = (grant: Grant) => grant.set("count", String(Number(grant.text("count") ?? 0) + 1));
  await assert.rejects(deaf.update({ exclusive: ["count"] }, count), { code: "unknown" });
  await assert.rejects(deaf.update({ exclusive: ["count"], once: "second" }, count), { code: "already_exists" });
  deaf.goes = true;
  await assert.rejects(deaf.update({ exclusive: ["count"], once: "third" }, count, 500), { code: "unknown" });
  assert.deepEqual(await agent.get(["count"]), ["3"]);
});

test("an Apply without a reply is repeated only with an id", limit, async () => {
  const most = { name: "sum", add: 2n ** 62n - 1n };
  await assert.rejects(new Deaf(socket).apply([most]), { code: "unknown" });
  await assert.rejects(new Deaf(socket).apply([most], "sum"), { code: "already_exists" });
  assert.deepEqual(await agent.apply([{ name: "sum", add: 1n }]), new Map([["sum", String(2n ** 63n - 1n)]]));
});

test("a job that was called off is told from a paid one", limit, async () => {
  const pay = [{ name: "payee", add: 1n }];
  const callOff = (once: string) => agent.update({ once }, () => {});
  await agent.apply(pay, "went through");
  await callOff("called off");
  await assert.rejects(callOff("went through"), { code: "already_exists", calledOff: false });
  await assert.rejects(callOff("called off"), { code: "already_exists", calledOff: true });
  await assert.rejects(agent.apply(pay, "called off"), { code: "invalid_argument" });
});

test("records are deleted by Apply and under a lock", limit, async () => {
  await put({ "gone/1": "a", "gone/2": "b" });
  await assert.rejects(agent.apply([{ name: "gone/1", delete: true, ifVersion: 2n }]), { code: "failed_precondition" });
  await agent.apply([{ name: "gone/1", delete: true, ifVersion: 1n }]);
  await agent.update({ exclusive: ["gone/2"] }, (grant) => grant.delete("gone/2"));
  assert.deepEqual(await agent.get(["gone/1", "gone/2"]), [undefined, undefined]);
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

test("a Watch that is refused is opened again, and loses nothing", limit, async () => {
  const full = new Agent(socket);
  let watches = 0;
  full.call = (method, body, signal) => {
    watches += Number(method === "Watch");
    return method === "Watch"
      ? Promise.reject(new AgentError("unavailable", "the agent is full"))
      : agent.call(method, body, signal);
  };
  const grant = await full.acquire({ exclusive: ["unwatched"] });
  while (watches < 2 && !grant.lost.aborted) {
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

let asleep = 0;
const uptime = os.uptime;

/** Moves the boot clock on for good, as a suspend does, and leaves the monotonic one. */
function suspend(seconds: number): void {
  asleep += seconds;
  os.uptime = () => uptime() + asleep;
  syncBuiltinESMExports();
}

test("the time of a suspend counts", limit, async () => {
  const grant = await agent.acquire({ exclusive: ["asleep"], holdMs: 60_000 });
  suspend(70);
  const lost = grant.lost.aborted;
  await grant.release();
  assert.ok(lost);
});

test("a job that has seen no loss is committed while the agent holds on", limit, async () => {
  const job = (grant: Grant) => {
    suspend(10);
    grant.set("busy", "whole");
  };
  await agent.update({ exclusive: ["busy"], holdMs: 60_000 }, job, 0);
  assert.deepEqual(await agent.get(["busy"]), ["whole"]);
});

test("a null id is none, so its job is not repeated", limit, async () => {
  const job = new Deaf(socket).apply([{ name: "null id", add: 1n }], JSON.parse("null"), 500);
  await assert.rejects(job, { code: "unknown" });
  assert.deepEqual(await agent.get(["null id"]), ["1"]);
});

test("no retry is made once the id may be forgotten", limit, async () => {
  const [sleeper, deaf] = [new Agent(socket), new Deaf(socket)];
  sleeper.call = (method, body, signal) =>
    deaf.call(method, body, signal).catch((error) => {
      suspend(error.code === "unknown" ? 2 * 3600 : 0);
      throw error;
    });
  // A retry that reached the cluster would be told already_exists: here the id is still known.
  const [day, unknown] = [86_400_000, { code: "unknown" }];
  await assert.rejects(sleeper.apply([{ name: "late", add: 1n }], "late apply", day), unknown);
  await assert.rejects(
    sleeper.update({ exclusive: ["late"], once: "late update" }, () => {}, day),
    unknown,
  );
});

test("the time of day neither fails a job nor hides its age", limit, async (t) => {
  const [day, today] = [86_400_000, Date.now()];
  for (const off of [-day, day]) {
    const name = `clock ${off}`;
    const [late, deaf] = [new Agent(socket), new Deaf(socket)];
    late.call = async (method, body, signal) => {
      const reply = await deaf.call(method, body, signal);
      suspend(method === "Stamp" && (await agent.get([name]))[0] === "1" ? 2 * 3600 : 0);
      return reply;
    };
    t.mock.method(Date, "now", () => today + off);
    await agent.apply([{ name: "clock", add: 1n }], `first ${name}`);
    await assert.rejects(late.apply([{ name, add: 1n }], name, day), { code: "unknown" });
  }
  assert.deepEqual(await agent.get(["clock"]), ["2"]);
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

test("a job that returns a generator is paid once", limit, async () => {
  await put({ "listed/1": "1" });
  let paid = 0;
  const deliver = () =>
    agent.update({ exclusive: ["listed/1"], once: "listed" }, () => {
      paid++;
      return agent.names("listed/");
    });
  const listed = [];
  for await (const name of await deliver()) {
    listed.push(name);
  }
  await assert.rejects(deliver(), { code: "already_exists" });
  assert.deepEqual([paid, listed], [1, ["listed/1"]]);
});

test("a lazy result is run under the locks, and spends no id if it fails", limit, async () => {
  function* lazily(grant: Grant, name: string) {
    grant.set("rest", "1");
    yield grant.text(name);
    return grant.lost.aborted;
  }
  const deliver = (name: string) => agent.update({ exclusive: ["rest"], once: "rest" }, (grant) => lazily(grant, name));
  await assert.rejects(deliver("another"), /does not hold another/);
  assert.deepEqual(await agent.get(["rest"]), [undefined]);
  const rest = await deliver("rest");
  assert.deepEqual(await agent.get(["rest"]), ["1"]);
  assert.deepEqual(rest.next(), { done: false, value: undefined });
  assert.deepEqual(rest.next(), { done: true, value: false });
});

test("a listing that fails does not fail the job that returns it", limit, async () => {
  const deliver = () => agent.update({ once: "unlisted" }, () => agent.names("listed/", AbortSignal.abort()));
  const names = await deliver();
  await assert.rejects(names.next());
  await assert.rejects(deliver(), { code: "already_exists" });
});

test("the promises of a lazy result are part of its job", limit, async () => {
  const names = ["yielded", "returned"];
  function* legs(grant: Grant, last: string) {
    yield sleep(10).then(() => grant.set("yielded", "1"));
    return sleep(50).then(() => grant.set("returned", grant.text(last) ?? "2"));
  }
  const deliver = (last: string) => agent.update({ exclusive: names, once: "legs" }, (grant) => legs(grant, last));
  await assert.rejects(deliver("another"), /does not hold another/);
  assert.deepEqual(await agent.get(names), [undefined, undefined]);
  const rest = await deliver("returned");
  assert.deepEqual(await agent.get(names), ["1", "2"]);
  assert.ok(rest.next().value instanceof Promise);
});

test("a job that sets nothing is done although one of its promises fails", limit, async () => {
  let paid = 0;
  function* calls() {
    yield* [sleep(50).then(() => paid++), Promise.reject(new Error("bounced"))];
  }
  const deliver = () => agent.update({ once: "bounced" }, () => calls());
  const outcomes = await Promise.allSettled(await deliver());
  await assert.rejects(deliver(), { code: "already_exists" });
  assert.deepEqual([paid, outcomes.map(({ status }) => status)], [1, ["fulfilled", "rejected"]]);
});

test("a job that has committed is not refused, and its late write throws", limit, async () => {
  function* late(grant: Grant) {
    yield grant.set("too late", "1");
  }
  const locks = { exclusive: ["too late"], once: "too late" };
  const rest = await agent.update(locks, (grant) => grant.commit().then(() => late(grant)));
  assert.throws(() => rest.next(), /after the grant has ended/);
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

test("the agent is reached on TCP with its token", limit, async (t) => {
  const tcp = spawn(binary, ["agent", "--profile", join(dir, "c/worker"), "--listen", "127.0.0.1:0"]);
  t.after(() => stop(tcp, "SIGTERM"));
  const [ready] = await once(createInterface({ input: tcp.stdout }), "line");
  const at = { host: "127.0.0.1", port: Number(ready.split(":").pop()) };
  const token = readFileSync(join(dir, "c/worker/agent.token"), "utf8").trim();
  assert.deepEqual(await new Agent({ ...at, token }).get(["never written"]), [undefined]);
  await assert.rejects(new Agent({ ...at, token: "wrong" }).get(["never written"]), { code: "unauthenticated" });

  // The refusal comes while a large request is still being written, and the write's failure must not be thrown.
  const large = Array.from({ length: 16 }, (_, n) => ({ name: `large/${n}`, text: "\x01".repeat(65_536) }));
  for (let n = 0; n < 5; n++) {
    await assert.rejects(new Agent({ ...at, token: "wrong" }).apply(large), AgentError);
  }
  await sleep(1000);
});
