// Jobs with an id: repeats, dates and outcomes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Agent, AgentError, type Grant, type Issued } from "../agent.js";
import { agent, Deaf, limit, socket, suspend } from "./rig.js";

const never = () => assert.fail("it has run");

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

test("a null id is none, so its job is not repeated", limit, async () => {
  const job = new Deaf(socket).apply([{ name: "null id", add: 1n }], JSON.parse("null"), 500);
  await assert.rejects(job, { code: "unknown" });
  assert.deepEqual(await agent.get(["null id"]), ["1"]);
});

test("a retry learns the outcome however late it comes", limit, async () => {
  const [sleeper, deaf] = [new Agent(socket), new Deaf(socket)];
  sleeper.call = (method, body, signal) =>
    deaf.call(method, body, signal).catch((error) => {
      suspend(error.code === "unknown" ? 2 * 3600 : 0);
      throw error;
    });
  const [day, done] = [86_400_000, { code: "already_exists" }];
  await assert.rejects(sleeper.apply([{ name: "late", add: 1n }], "late apply", day), done);
  await assert.rejects(
    sleeper.update({ exclusive: ["late"], once: "late update" }, (grant) => grant.keep("late"), day),
    done,
  );
  const dated = sleeper.apply([{ name: "late", add: 1n }], { once: "late dated", issued: new Date() }, day);
  await assert.rejects(dated, { code: "already_exists" });
});

test("a date reaches the cluster from every call", limit, async () => {
  const apply = (issued: Issued) => agent.apply([{ name: "dated", add: 1n }], { once: "dated apply", issued });
  const update = (issued: Issued) =>
    agent.update({ exclusive: ["dated"], once: "dated update", issued }, (grant) => grant.keep("dated"));
  const callOff = (issued: Issued) => agent.callOff({ once: "dated call-off", issued });
  const now = new Date();
  for (const call of [apply, update, callOff]) {
    await assert.rejects(call(new Date(Date.now() + 3_600_000)), { code: "out_of_range" });
    await assert.rejects(call(new Date("no date")), { code: "invalid_argument" });
    await call(now);
  }
  await assert.rejects(apply(now.toISOString()), { code: "already_exists" });
});

test("too old is final, and hides no unanswered write", limit, async () => {
  const tooOld = new AgentError("deadline_exceeded", "too old", { reason: "too-old" });
  const errors = [tooOld, new AgentError("unknown", "no reply"), tooOld];
  const forgetful = new Agent(socket);
  forgetful.call = () => Promise.reject(errors.shift());
  const deliver = () => forgetful.apply([{ name: "old", add: 1n }], { once: "old", issued: "2020-01-01T00:00:00Z" });
  await assert.rejects(deliver(), { reason: "too-old" });
  await assert.rejects(deliver(), { code: "unknown" });
  assert.deepEqual(errors, []);
});

test("a job that was called off is told from a paid one", limit, async () => {
  const pay = [{ name: "called off", add: 1n }];
  await agent.apply(pay, "went through");
  await assert.rejects(agent.callOff("went through"), { code: "already_exists", calledOff: false });
  await assert.rejects(new Deaf(socket).callOff("called off", 0), { code: "unknown" });
  await agent.callOff("called off");
  const calledOff = { code: "failed_precondition", reason: "called-off", calledOff: true };
  await assert.rejects(agent.apply(pay, "called off"), calledOff);
  await assert.rejects(agent.update({ exclusive: ["called off"], once: "called off" }, never), calledOff);
  assert.deepEqual(await agent.get(["called off"]), ["1"]);
});

test("another id's answer inside a job is not taken for the job's own", limit, async () => {
  const fee = [{ name: "fees", add: 1n }];
  await agent.apply(fee, "inner paid");
  await agent.apply([{ name: "other fees", add: 1n }], "inner reused");
  await agent.callOff("inner off");
  await (await agent.acquire({ once: "inner failed" })).markFailed();
  const locks = { exclusive: ["outer"], once: "outer" };
  for (const inner of ["paid", "reused", "off", "failed"]) {
    await assert.rejects(
      agent.update(locks, () => agent.apply(fee, `inner ${inner}`)),
      (error: Error) => !(error instanceof AgentError) && error.cause instanceof AgentError,
    );
  }
  const withoutID = agent.update({ exclusive: ["outer"] }, () => agent.apply(fee, "inner paid"));
  await assert.rejects(withoutID, { code: "already_exists" });
  const commits = async (grant: Grant) => {
    grant.keep("outer");
    await grant.commit();
    await grant.markFailed();
  };
  await assert.rejects(agent.update(locks, commits), { code: "already_exists" }); // its own grant's answer
});

test("an id's date is never dropped for its spelling", limit, async () => {
  const id = { once: "misspelt", issuedAt: new Date() };
  await assert.rejects(agent.apply([{ name: "misspelt", add: 1n }], id), { code: "invalid_argument" });
  await assert.rejects(agent.callOff(id), { code: "invalid_argument" });
});

test("an id alone is marked done, and never updated", limit, async () => {
  await assert.rejects(agent.update({ once: "alone" }, never), { code: "invalid_argument" });
  const grant = await agent.acquire({ once: "alone" });
  await grant.markDone();
  await assert.rejects(grant.markFailed(), { code: "already_exists" });
  await assert.rejects(agent.acquire({ once: "alone" }), { code: "already_exists" });
});

test("a job may mark itself as failed", limit, async () => {
  const job = async (grant: Grant) => {
    grant.set("gave up", "1");
    await assert.rejects(grant.markDone(), { code: "invalid_argument" });
    await grant.markFailed();
  };
  for (const deliver of [job, never]) {
    await assert.rejects(agent.update({ exclusive: ["gave up"], once: "gave up" }, deliver), { reason: "job-failed" });
  }
  assert.deepEqual(await agent.get(["gave up"]), [undefined]);
});
