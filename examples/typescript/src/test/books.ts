// Questions about the past, and watching a record.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";
import { Agent, type Booked } from "../agent.js";
import { awaitBook, binary, dir, limit, agent as local, put, start, stop } from "./rig.js";

test("a statement and a job", limit, async (t) => {
  const flags = ["--profile", join(dir, "c/reader"), "--dir", join(dir, "books"), "--book", "--listen", "127.0.0.1:0"];
  const keeper = spawn(binary, ["archive", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => stop(keeper, "SIGTERM"));
  const [ready] = await once(keeper.stdout, "data");
  const [books, socket] = [String(ready).trim().split(" ").at(-1) ?? "", join(dir, "books.sock")];
  const server = await start(binary, "agent", "--profile", join(dir, "c/worker"), "--socket", socket, "--books", books);
  t.after(() => stop(server, "SIGTERM"));
  const agent = new Agent(socket);
  await awaitBook(agent);
  await agent.apply([{ name: "booked/a", add: 7n }], { once: "booked-1" });
  await agent.apply([{ name: "booked/a", add: -2n }], { once: "booked-2" });
  const linesOf = async (period = {}) => {
    const lines: Booked[] = [];
    for await (const line of agent.statement("booked/a", period)) {
      lines.push(line);
    }
    return lines.map((line) => `${line.once} ${line.writes[0]?.new}`);
  };

  assert.deepEqual(await linesOf(), ["booked-1 7", "booked-2 5"]);
  const job = await agent.job("booked-2");
  assert.deepEqual([job.ending, job.writes[0]?.old, job.earlier], ["done", "7", []]);
  assert.equal((await linesOf({ from: job.time, to: new Date() })).at(-1), "booked-2 5");
  await assert.rejects(agent.job(""), { code: "invalid_argument" });
});

test("a watch", limit, async () => {
  const values = local.watch("watched");
  assert.deepEqual((await values.next()).value, { name: "watched", old: undefined, new: undefined, version: 0n });
  const next = values.next();
  await put({ watched: "1" });
  assert.equal((await next).value.new, "1");
  await put({ watched: "2" });
  await put({ watched: "3" });
  const { value } = await values.next();
  assert.deepEqual([value.old, value.new], ["1", "3"]);
});
