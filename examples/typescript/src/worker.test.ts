import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Agent } from "./agent.js";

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
  const opening = await agent.acquire({ exclusive: names });
  await opening.commit(Object.fromEntries(names.map((name) => [name, "100000"])));

  const expected = new Map(names.map((name) => [name, 100_000]));
  let jobs = "";
  for (let n = 0; n < 600; n++) {
    const [from, to, amount] = [`acct/${n % 40}`, `acct/${(n + 1 + (n % 37)) % 40}`, 1 + (n % 97)];
    expected.set(from, Number(expected.get(from)) - amount).set(to, Number(expected.get(to)) + amount);
    jobs += `job-${n} ${from} ${to} ${amount}\n`;
  }

  const run = async (atHundredth?: (worker: ChildProcess) => Promise<unknown>) => {
    const worker = spawn("node", ["dist/worker.js", socket], { stdio: ["pipe", "pipe", "inherit"] });
    const exited = once(worker, "exit");
    worker.stdin.end(jobs);
    let posted = 0;
    for await (const line of createInterface({ input: worker.stdout })) {
      if (/^\S+ posted$/.test(line) && ++posted === 100) {
        await atHundredth?.(worker);
      }
    }
    await exited;
    return worker.signalCode ?? worker.exitCode;
  };
  assert.equal(await run((worker) => stop(worker, "SIGKILL")), "SIGKILL");
  const first = server;
  const restartAgent = async () => {
    await stop(server, "SIGKILL");
    server = await startAgent();
  };
  assert.equal(await run(restartAgent), 0);
  assert.deepEqual(await Promise.all([run(), run()]), [0, 0]);
  assert.notEqual(server, first);

  const { records } = await agent.call("Get", { names, text: true });
  assert.deepEqual(new Map(names.map((name) => [name, Number(records[name]?.text)])), expected);
});

test("a blank line is skipped, and a blank balance is not zero", limit, async () => {
  await (await agent.acquire({ exclusive: ["rich", "blank"] })).commit({ rich: "10", blank: "" });
  const run = (input: string) => spawnSync("node", ["dist/worker.js", socket], { input, encoding: "utf8" });
  assert.equal(run("\n").status, 0);
  assert.match(run("job rich blank 1\n").stderr, /blank does not hold a whole number/);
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
