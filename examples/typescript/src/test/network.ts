// Agents on the network, whose answers are checked.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { cpSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect } from "node:net";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer } from "node:tls";
import { promisify } from "node:util";
import { Agent, type AgentError, type BatchJob, type Change, type Outcome } from "../agent.js";
import { openProfile } from "../checks.js";
import { times } from "../choice.js";
import { failure, kinds } from "../wire.js";
import { type Filter, relay, unchanged } from "./relay.js";
import { agent, awaitBook, binary, dir, put, socket, start, stop } from "./rig.js";

const [cluster, limit] = [join(dir, "c"), { timeout: 180_000 }];
const run = async (...args: string[]) => (await promisify(execFile)(binary, args)).stdout;
const fresh = () => mkdtempSync(join(dir, "net"));

// The verifier is built here, since its own tests may be building it in its place.
before(() => {
  const [source, installed] = [resolve("../../verifier"), "node_modules/lockledger-verifier"];
  rmSync(installed, { recursive: true, force: true });
  mkdirSync(installed);
  cpSync(join(source, "package.json"), join(installed, "package.json"));
  symlinkSync(join(source, "node_modules"), join(installed, "node_modules"));
  execFileSync("npx", ["tsc", "-p", source, "--outDir", join(installed, "dist")], { stdio: "inherit" });
});

async function enrolled(role = "worker", owner = join(cluster, "owner"), name = "bank"): Promise<string> {
  const profile = fresh();
  const key = (await run("keygen", "--dir", profile)).trim();
  await run("enrol", "--owner", owner, "--role", role, "--key", key, "--out", profile, "--name", name);
  return profile;
}

const enrolledAgent = (owner?: string) => enrolled("worker", owner, "agent-1");

async function serve(t: TestContext, profile?: string, ...flags: string[]) {
  const server = spawn(binary, [
    "agent",
    "--profile",
    profile ?? (await enrolledAgent()),
    "--serve",
    "127.0.0.1:0",
    ...flags,
  ]);
  t.after(() => void server.kill("SIGKILL"));
  const [ready] = await once(createInterface({ input: server.stdout }), "line");
  return { server, address: ready.split(" ").pop() as string };
}

/** Serves TLS with a profile's certificate, and passes all on to the local agent through a relay. */
async function liar(t: TestContext, onCall = unchanged, onAnswer = unchanged, poser?: string) {
  const profile = poser ?? (await enrolledAgent());
  const { path, calls } = await relay(t, onCall, onAnswer);
  const [cert, key] = ["cert.pem", "key.pem"].map((name) => readFileSync(join(profile, name)));
  const front = createServer({ cert, key }, (worker) => {
    const inner = connect(path);
    worker.pipe(inner).pipe(worker);
    for (const end of [worker, inner]) {
      end.on("error", () => {}).on("close", () => void [worker.destroy(), inner.destroy()]);
    }
  });
  t.after(() => void front.close());
  await once(front.listen(0, "127.0.0.1"), "listening");
  return { address: `127.0.0.1:${(front.address() as AddressInfo).port}`, calls };
}

/** Returns a client that tries the agents in this order. */
function through(t: TestContext, profile: string, ...agents: { address: string }[]): Agent {
  const random = t.mock.method(Math, "random", () => 0);
  const remote = new Agent({ agents: agents.map(({ address }) => address), profile });
  random.mock.restore();
  return remote;
}

async function assertReported(profile: string): Promise<void> {
  const [report = "", ...others] = readdirSync(join(profile, "evidence")).map((name) =>
    join(profile, "evidence", name),
  );
  assert.deepEqual(others, []);
  assert.match(await run("verify", "--json", "--cluster", join(cluster, "cluster.json"), report), /bad-agent/);
  rmSync(report);
}

const replacing =
  (from: string, to: string): Filter =>
  (_, body) =>
    Buffer.from(body.toString("latin1").replace(from, to), "latin1");

const refusing =
  (asked: number, code: number, reason: string): Filter =>
  (kind, body) =>
    kind === asked ? { failed: Buffer.from([code, 0, 0, reason.length, ...Buffer.from(reason), 0, 0, 0, 0]) } : body;

/** Makes a call on a few records and ids, which is often invalid or refused. */
async function randomCall(by: Agent, seed: number, prefix: string): Promise<unknown> {
  const dice = [...createHash("sha512").update(`${seed}`).digest()];
  const pick = <T>(usual: T, times: number, ...others: T[]) =>
    others[(dice.pop() ?? 0) % (times + others.length)] ?? usual;
  const names = Array.from({ length: pick(1, 1, 2, 3) }, () => prefix + pick("a", 1, "b", "c", "d", "{e}", "é"));
  const [half, third] = [2, 3].map((n) => prefix + Math.floor(seed / n));
  const id = {
    once: pick(undefined, 2, half, third),
    issued: pick(undefined, 6, new Date(Date.now() + 1e8), new Date(9e11)),
  };
  const adds = [-7n, 0n, 2n ** 63n - 1n, -(2n ** 63n)].map((add) => ({ add }));
  const texts = ["", "+3\r\n", "x", "12", "-1"].map((text) => ({ text }));
  const action = () => pick<object>({ add: 5n }, 1, { delete: true }, ...adds, ...texts);
  const condition = () =>
    pick<object>({}, 8, { atLeast: 0n }, { ifExists: true }, { ifVersion: 0n }, { ifVersion: 3n });
  const changes = names.map((name) => ({ name, ...action(), ...condition() }) as Change);
  const kind = pick("apply", 4, "hold", "hold", "read", "callOff");
  if (kind === "apply") {
    return [...(await by.apply(changes, id, 0)).values()];
  }
  if (kind === "read") {
    return (await by.read(names)).map(({ text, version }) => [text, version < 2n ** 62n && version]);
  }
  if (kind === "callOff") {
    return by.callOff(half as string, 0);
  }
  const grant = await by.acquire({ exclusive: names.slice(0, 2), shared: names.slice(2), ...id });
  for (const name of names.filter(() => pick(true, 1, false))) {
    seed % 3 ? grant.set(name, "1") : grant.delete(name);
  }
  await grant[pick("commit", 4, "markDone", "markFailed")]().finally(() => grant.release());
  return names.map((name) => grant.text(name));
}

test("a call-off says that a run has started the job", limit, async (t) => {
  const remote = through(t, await enrolled(), await serve(t));
  await (await agent.acquire({ once: "started#run-1" })).markDone();
  for (const by of [remote, remote, agent]) {
    await assert.rejects(by.callOff("started"), { code: "deadline_exceeded", reason: "may-have-run" });
  }
});

async function failedRun(id: string): Promise<void> {
  await (await agent.acquire({ once: `${id}#run-1` })).markDone();
  await (await agent.acquire({ once: `${id}#run-2` })).markFailed();
}

test("an agent cannot hide that a run has started the job", limit, async (t) => {
  const hiding: Filter = (kind, body) =>
    kind === kinds.CallOff && body.includes("may-have-run") ? { done: failure(body).proof } : body;
  const [profile, long] = [await enrolled(), `hi${"é".repeat(120)}`];
  const remote = through(t, profile, await liar(t, unchanged, hiding));
  const stems = { hidden: "hidden", [long]: `${long.slice(0, 65)}#${createHash("sha256").update(long).digest("hex")}` };
  for (const [id, stem] of Object.entries(stems)) {
    await failedRun(stem);
    await assert.rejects(remote.callOff(id), { reason: "may-have-run" });
  }
  await assert.rejects(remote.callOff({ once: "early", issued: "2099-01-01T00:00:00Z" }, 0), { reason: "too-early" });
  // A refused job is stopped, as is one that 0.6.0 has called off. Only their marks show a run.
  for (const once of ["refused after a run", "only refused"]) {
    const refused = agent.apply([{ name: "nothing", add: -1n, atLeast: 0n }], once);
    await assert.rejects(refused, { reason: "condition" });
  }
  await failedRun("refused after a run");
  await assert.rejects(remote.callOff("refused after a run"), { reason: "may-have-run" });
  await remote.callOff("only refused");
  const full = through(t, profile, await liar(t, unchanged, refusing(kinds.Acquire, 11, "")));
  await assert.rejects(full.callOff("said to be full", 0), { code: "unknown" });
});

function returnAfter(t: TestContext, returnAfterMs: number): void {
  const usual = { ...times };
  times.returnAfterMs = returnAfterMs;
  t.after(() => void Object.assign(times, usual));
}

test("a worker leaves an agent that gets nothing done", limit, async (t) => {
  returnAfter(t, 50);
  const remote = through(t, await enrolled(), await liar(t, unchanged, refusing(kinds.Get, 7, "")), await serve(t));
  let outcomes = "";
  while (!outcomes.endsWith("+".repeat(20)) && outcomes.length < 1000) {
    outcomes += await remote.get(["refused"]).then(
      () => "+",
      () => "-",
    );
    await sleep(30);
  }
  assert.match(outcomes, /^-+\+{20}$/);
});

test("a worker returns to an agent that is back", limit, async (t) => {
  returnAfter(t, 500);
  let asked = 0;
  const first = await liar(t, (_, body) => (asked++ ? body : "cut"));
  const remote = through(t, await enrolled(), first, await serve(t));
  const grant = await remote.acquire({ exclusive: ["kept"] });
  for (; !first.calls.includes(kinds.Get); await sleep(30)) {
    await remote.get(["returned"]);
  }
  await grant.commit();
});

test("a batch keeps its order, and a large job is whole", limit, async (t) => {
  for (const [way, by] of Object.entries({ near: agent, far: through(t, await enrolled(), await serve(t)) })) {
    const account = (n: number) => `batch/${way}/${n}`;
    const pay = (n: number): Change[] => [
      { name: account(n), add: -5n, atLeast: 0n },
      { name: account(n + 1), add: 5n },
    ];
    const jobs = Array.from({ length: 100 }, (_, n) => ({ once: account(n), changes: pay(n) }));
    jobs[9]?.changes.push({ name: account(-1), text: "x".repeat(600) });
    await by.apply([{ name: account(0), add: 5n }]);
    await assert.rejects(by.batch([...jobs, { changes: pay(0) } as BatchJob]), { code: "invalid_argument" });
    const reused = { once: account(0), changes: pay(7) };
    const stopped = await by.batch([...jobs.slice(0, 50), reused, ...jobs.slice(50)]).catch((error) => error);
    const words = (all: Outcome[]) => all.map(({ error }) => error?.reason || error?.code || "done");
    assert.deepEqual(words(stopped.outcomes), [...Array(50).fill("done"), "id-reused", ...Array(50).fill("skipped")]);
    const outcomes = await by.batch([{ once: account(-2), changes: pay(200) }, ...jobs]);
    assert.deepEqual(words(outcomes), ["condition", ...Array(50).fill("already_exists"), ...Array(50).fill("done")]);
    assert.equal(outcomes.at(-1)?.values?.get(account(100)), "5");
    const all = Array.from({ length: 2000 }, (_, n) => account(1000 + n));
    await by.update({ exclusive: all }, (grant) => void all.map((name) => grant.set(name, "1")));
    assert.equal((await by.apply(all.map((name) => ({ name, add: 1n })))).get(account(2999)), "2");
  }
});

test("a peek's proof verifies offline", limit, async (t) => {
  const profile = await enrolled();
  await agent.apply([{ name: "peeked", text: "seen under proof" }]);
  for (const by of [agent, through(t, profile, await serve(t))]) {
    const { proof, ...read } = await by.peekWithProof("peeked");
    assert.deepEqual(read, await by.peek("peeked"));
    writeFileSync(join(profile, "proof"), proof);
    const said = await run("verify", "--cluster", join(cluster, "cluster.json"), join(profile, "proof"));
    assert.match(said, /Valid peek.*seen under proof/s);
  }
});

test("a peek waits for no holder", limit, async (t) => {
  const names = Array.from({ length: 8 }, (_, n) => `peek/${n}`);
  for (const by of [agent, through(t, await enrolled(), await serve(t))]) {
    await agent.apply(names.map((name) => ({ name, text: "old" })));
    const [before, held] = [await by.read(names), await agent.acquire({ exclusive: names })];
    assert.deepEqual(await Promise.all(names.map((name) => by.peek(name))), before);
    for (const name of names) held.set(name, "new");
    await held.commit();
    assert.deepEqual(await Promise.all(names.map((name) => by.peek(name))), await by.read(names));
    assert.equal((await by.peek("peek/none")).text, undefined);
    await assert.rejects(by.call("Get", { names, text: true, peek: true }), { code: "invalid_argument" });
  }
});

test("every call ends as it does at a local agent", limit, async (t) => {
  const [remote, seen] = [through(t, await enrolled(), await serve(t)), new Set<string>()];
  const failure = ({ code, reason }: AgentError) => seen.add(reason || code) && `${code} ${reason}`;
  for (let n = 0; n < 900; n++) {
    const seed = Math.floor((2 * n) / 3); // some are repeated
    const expected = await randomCall(agent, seed, `near/${Math.floor(seed / 30)}/`).catch(failure);
    assert.deepEqual(
      [seed, await randomCall(remote, seed, `far/${Math.floor(seed / 30)}/`).catch(failure)],
      [seed, expected],
    );
  }
  const reasons = [
    "already_exists",
    "called-off",
    "condition",
    "id-reused",
    "invalid_argument",
    "job-failed",
    "too-early",
  ];
  assert.deepEqual([...seen].sort(), reasons);
  const busy = () => assert.rejects(remote.acquire({ shared: ["far/held"], noWait: true }), { reason: "busy" });
  await agent.update({ exclusive: ["far/held"] }, busy);

  const bad = ["", "\0id", "n".repeat(257)].map((name): Change[] => [{ name, add: 1n }]);
  for (const changes of [...bad, [], [{ name: "big", text: "x".repeat(65_537) }]]) {
    assert.equal(await remote.apply(changes).catch(failure), await agent.apply(changes).catch(failure));
  }
  await assert.rejects(remote.names("").next(), { code: "unimplemented" });
});

test("the past and a watch are checked", limit, async (t) => {
  const flags = ["--profile", join(cluster, "reader"), "--dir", fresh(), "--book", "--listen", "127.0.0.1:0"];
  const keeper = spawn(binary, ["archive", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => stop(keeper, "SIGTERM"));
  const books =
    String((await once(keeper.stdout, "data"))[0])
      .trim()
      .split(" ")
      .at(-1) ?? "";
  const profile = await enrolled();
  const remote = through(t, profile, await serve(t, undefined, "--books", books));
  await awaitBook(remote);
  const values = remote.watch("past/a");
  assert.deepEqual((await values.next()).value, { name: "past/a", old: undefined, new: undefined, version: 0n });
  const next = values.next();
  await remote.apply([{ name: "past/a", add: 7n }], { once: "past-1" });
  assert.equal((await next).value.new, "7");
  await remote.apply(
    ["past/a", "past/b", "past/c"].map((name) => ({ name, add: 1n })),
    { once: "past-2" },
  );
  assert.deepEqual(
    (await remote.job("past-2")).writes.map((write) => write.new),
    ["8", "1", "1"],
  );
  const long = Array.from({ length: 10 }, (_, n) => String(n).repeat(60_000)); // which take several pages
  for (const text of long) {
    await put({ "past/a": text });
  }
  const written = [];
  for await (const line of remote.statement("past/a")) {
    written.push(line.writes[0]?.new);
  }
  assert.deepEqual(written, ["7", "8", ...long]);

  const asked = { name: "past/a", after: "", text: true, proof: true } as const;
  const page = await remote.call("Statement", asked);
  for (const lie of [
    { ...page, lines: page.lines.filter((_, i) => i !== 1) },
    JSON.parse(JSON.stringify(page).replace('"text":"8"', '"text":"9"')),
  ]) {
    const told: Filter = (kind, body) => (kind === kinds.Other ? Buffer.from(JSON.stringify(lie)) : body);
    const harmless: Filter = (kind, body) =>
      kind === kinds.Other
        ? Buffer.from(`${body.toString("latin1").split("\0\x09Statement")[0]}\0\x04List{}`, "latin1")
        : body;
    const fooled = through(t, profile, await liar(t, harmless, told));
    await assert.rejects(fooled.call("Statement", asked), /no true answer: (a line is missing|it misstates)/);
  }
});

test("the environment names the agents, and without the verifier they are refused", limit, async (t) => {
  const [profile, agents] = [await enrolled(), `${(await serve(t)).address},${(await serve(t)).address}`];
  const source = `
    import { Agent } from "./dist/agent.js";
    console.log(await new Agent(${JSON.stringify(socket)}).get(["no library"]));
    const remote = new Agent();
    await Promise.all(Array.from({ length: 400 }, () => remote.apply([{ name: "counted", add: 1n }])));
    console.log(await remote.update({ shared: ["counted"] }, (grant) => grant.proof() && grant.text("counted")));`;
  const env = { ...process.env, LOCKLEDGER_PROFILE: profile, LOCKLEDGER_AGENTS: agents };
  const runIn = (cwd: string) => promisify(execFile)("node", ["--input-type=module", "-e", source], { env, cwd });
  assert.equal((await runIn(".")).stdout, "[ undefined ]\n400\n");
  const alone = fresh();
  for (const name of ["dist", "package.json"]) {
    cpSync(name, join(alone, name), { recursive: true });
  }
  await assert.rejects(runIn(alone), { stdout: "[ undefined ]\n", stderr: /needs the package lockledger-verifier/ });
});

test("a grant's proof verifies offline", limit, async (t) => {
  const [profile, names] = [await enrolled(), Array.from({ length: 5 }, (_, n) => `proved/${n}`)];
  const grant = await through(t, profile, await serve(t)).acquire({
    exclusive: names,
    shared: ["proved/s"],
    once: "p",
  });
  const shown = () => {
    writeFileSync(join(profile, "proof"), grant.proof());
    return run("verify", "--cluster", join(cluster, "cluster.json"), join(profile, "proof"));
  };
  grant.set("proved/0", "written under proof");
  assert.match(await shown(), /^(?!.*written under proof).*proved\/s/s);
  await grant.commit();
  assert.match(await shown(), /written under proof.*proved\/s/s);
});

test("an old or altered value is refused and reported", limit, async (t) => {
  t.mock.method(process, "emitWarning", () => {});
  const [profile, honest, first] = [await enrolled(), await serve(t), new Map<number, Buffer>()];
  const replay: Filter = (kind, body) => first.set(kind, first.get(kind) ?? body).get(kind) as Buffer;
  const liars = [await liar(t, unchanged, replay), await liar(t, unchanged, replacing("genuine", "altered"))] as const;
  const read = (by: Agent) => by.update({ shared: ["lied about"] }, (grant) => grant.text("lied about"), 0);
  await put({ "lied about": "stale" });
  await through(t, profile, liars[0]).get(["lied about"]);
  await read(through(t, profile, liars[0]));
  await put({ "lied about": "genuine" });
  for (const one of liars) {
    await assert.rejects(through(t, profile, one).get(["lied about"]), { code: "unavailable" });
    await assertReported(profile);
    assert.equal(await read(through(t, profile, one, honest)), "genuine");
    await assertReported(profile);
  }
});

test("a write that was altered is unknown", limit, async (t) => {
  t.mock.method(process, "emitWarning", () => {});
  const profile = await enrolled();
  const remote = through(t, profile, await liar(t, replacing("ten", "six")));
  await assert.rejects(remote.apply([{ name: "swapped", text: "ten" }]), { code: "unknown" });
  await assertReported(profile);
  const update = remote.update({ exclusive: ["swapped"] }, (grant) => grant.set("swapped", "ten"));
  await assert.rejects(update, { code: "unknown" });
  await assertReported(profile);
});

test("no ending of a job is believed without a proof", limit, async (t) => {
  const profile = await enrolled();
  const refused = ["condition", "called-off", "job-failed", "busy"].map((reason): [number, string] => [9, reason]);
  const endings: [number, string][] = [[6, ""], [4, "too-old"], [14, "stopping"], ...refused];
  for (const [n, [code, reason]] of endings.entries()) {
    const locking = through(t, profile, await liar(t, unchanged, refusing(kinds.Acquire, code, reason)));
    const update = locking.update({ shared: ["hearsay"], once: `hearsay ${n}` }, () => assert.fail("it has run"), 0);
    await assert.rejects(update, { code: "unavailable" });
    const applying = through(t, profile, await liar(t, unchanged, refusing(kinds.Apply, code, reason)));
    await assert.rejects(applying.apply([{ name: "denied", add: 1n }]), { code: "unknown" });
    assert.deepEqual(await agent.get(["denied"]), [`${n + 1}`]);
  }
});

test("a move repeats a write only if it has an id", limit, async (t) => {
  const [profile, honest] = [await enrolled(), await serve(t)];
  for (const [code, id] of Object.entries({ unknown: undefined, already_exists: "moved" })) {
    const cutting = await liar(t, unchanged, (kind, body) => (kind === kinds.Apply ? "cut" : body));
    await assert.rejects(through(t, profile, cutting, honest).apply([{ name: "moved", add: 1n }], id), { code });
  }
  assert.deepEqual(await agent.get(["moved"]), ["2"]);
});

test("a worker leaves an agent that dies, hangs or stops", limit, async (t) => {
  const [profile, honest] = [await enrolled(), await serve(t)];
  for (const [n, how] of (["SIGKILL", "SIGSTOP", "SIGTERM"] as const).entries()) {
    const first = await serve(t);
    const remote = through(t, profile, first, honest);
    const grant = await remote.acquire({ exclusive: [`left behind/${n}`] });
    const lost = once(grant.lost, "abort");
    first.server.kill(how);
    await sleep(100); // or the write may leave before the signal has arrived
    assert.equal((await remote.apply([{ name: "goes on", add: 1n }], undefined, 0)).get("goes on"), `${n + 1}`);
    if (how === "SIGTERM") {
      await sleep(6000); // it goes on renewing
      await grant.commit();
    } else {
      await lost;
      await assert.rejects(grant.commit(), { code: "aborted" });
    }
  }
});

test("only an agent of this cluster passes for one", limit, async (t) => {
  const [profile, other] = [await enrolled(), join(fresh(), "c")];
  await stop(await start(binary, "up", "--dir", other, "--witnesses", "3"), "SIGTERM");
  const posers = [await enrolledAgent(join(other, "owner")), await enrolled("gateway", undefined, "agent")];
  for (const name of ["agents", "an-agent-1", "agent,1"]) {
    posers.push(await enrolled("worker", undefined, name));
  }
  for (const poser of [...posers, join(cluster, "worker"), join(cluster, "coordinator-0")]) {
    const front = await liar(t, unchanged, unchanged, poser);
    const apply = through(t, profile, front).apply([{ name: "posed", add: 1n }], undefined, 0);
    await assert.rejects(apply, { code: "unavailable", message: /certificate/ });
    assert.ok(front.calls.every((kind) => kind === kinds.Hello || kind === kinds.HandOver));
  }
  cpSync(join(cluster, "cluster.json"), join(other, "worker/cluster.json"));
  const stranger = through(t, join(other, "worker"), await serve(t));
  await assert.rejects(stranger.get(["posed"]), { code: /permission_denied|unavailable/ }); // a reset can overtake the alert
});

test("a worker follows changes of the cluster, and remembers them", limit, async (t) => {
  const home = join(fresh(), "c");
  const up = await start(binary, "up", "--dir", home, "--witnesses", "3", "--shards", "2");
  t.after(() => stop(up, "SIGTERM"));
  const [owner, successor] = [join(home, "owner"), join(home, "owner-2")];
  const [awake, asleep] = [await enrolled("worker", owner), await enrolled("worker", owner)];
  const names = Array.from({ length: 8 }, (_, n) => `changing/${n}`);

  async function change(next: string, ...flags: string[]): Promise<void> {
    const order = join(fresh(), "change");
    await run("members", "change", "--owner", owner, "--out", order, ...flags);
    await run("members", "submit", "--profile", join(home, "operator"), join(order, "order.json"));
    await run("members", "record", "--owner", next, join(home, "operator/cluster.json"));
  }

  const grant = await through(t, awake, await serve(t, await enrolledAgent(owner))).acquire({ exclusive: names });
  await change(owner, "--retention", "24h");
  for (const name of names) {
    grant.set(name, "1");
  }
  await grant.commit();
  await run("keygen", "--dir", successor);
  await change(successor, "--new-owner", successor);
  const newcomer = await serve(t, await enrolledAgent(successor));
  assert.deepEqual(await through(t, asleep, newcomer).get(names), Array(8).fill("1"));
  assert.deepEqual([openProfile(asleep).setIn(0), openProfile(asleep).setIn(1)], [3, 3]);
});
