// A cluster and an agent for the tests. They are started once, for all the files that all.ts imports.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import os, { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before } from "node:test";
import { Agent, AgentError } from "../agent.js";

export const dir = mkdtempSync(join(tmpdir(), "worker"));
export const [binary, socket] = [join(dir, "lockledger"), join(dir, "c/worker/agent.sock")];
export const agent = new Agent(socket);
export const limit = { timeout: 60_000 };
let cluster: ChildProcess;
export let server: ChildProcess;

/** Waits until a new book has the log of the earlier tests, which can take longer than a question waits. */
export async function awaitBook(asking: Agent): Promise<void> {
  const answer = await asking.job("no such job").catch(String);
  return /the book of shard/.test(String(answer)) ? awaitBook(asking) : undefined;
}

/** Returns once the program has printed something. */
export async function start(program: string, ...args: string[]): Promise<ChildProcess> {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  await once(child.stdout, "readable");
  assert.ok(child.stdout.read(), `${args[0]} did not start`);
  return child;
}

export async function stop(child: ChildProcess, signal: NodeJS.Signals): Promise<void> {
  child.kill(signal);
  await once(child, "exit");
}

const startAgent = () => start(binary, "agent", "--profile", join(dir, "c/worker"));

export const put = (values: Record<string, string>) =>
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

/** Loses the reply to each commit, and can then be out of reach. */
export class Deaf extends Agent {
  gone = false;
  goes = false;
  override call: Agent["call"] = async (method, body, signal) => {
    if (this.gone) {
      throw new AgentError("unavailable", "gone");
    }
    const reply = await agent.call(method, body, signal);
    if (["Commit", "Apply", "CallOff", "MarkFailed"].includes(method)) {
      this.gone = this.goes;
      throw new AgentError("unknown", "no reply");
    }
    return reply;
  };
}

let asleep = 0;
const uptime = os.uptime;

/** Moves the boot clock on for good, as a suspend does, and leaves the monotonic one. */
export function suspend(seconds: number): void {
  asleep += seconds;
  os.uptime = () => uptime() + asleep;
  syncBuiltinESMExports();
}

export async function restartAgent(): Promise<void> {
  await stop(server, "SIGKILL");
  server = await startAgent();
}
