// A call sends what its arguments held when it was made.

import assert from "node:assert/strict";
import { test } from "node:test";
import { agent, limit } from "./rig.js";

test("an argument may be used again as soon as the call has been made", limit, async () => {
  const change = { name: "", add: 0n };
  const payments = [10n, 20n, 500n].map((add) => agent.apply([Object.assign(change, { name: `again/${add}`, add })]));
  await Promise.all(payments);

  const names = ["again/10", "again/20", "again/500"];
  const read = agent.get(names);
  const updated = agent.update({ shared: names }, (grant) => grant.text("again/10"));
  const acquired = agent.acquire({ shared: names });
  names.fill("again/other");
  const grant = await acquired;
  await grant.release();
  assert.deepEqual([await read, await updated, grant.text("again/20")], [["10", "20", "500"], "10", "20"]);
});

test("an id or a condition counts if it is inherited, as a class's getter is", limit, async () => {
  const inherited = <T extends object>(fields: T): T => Object.create(fields);
  const id = { once: "inherited", issued: new Date() };
  await agent.apply([{ name: "heir", add: 10n }], inherited(id));
  await assert.rejects(agent.apply([{ name: "heir", add: 10n }], id), { code: "already_exists" });

  const debit = Object.assign(inherited({ atLeast: 0n }), { name: "heir", add: -500n });
  await assert.rejects(agent.apply([debit]), { reason: "condition" });

  const locks = Object.assign(inherited({ ...id, once: "inherited too" }), { exclusive: ["heir"] });
  await agent.update(locks, (grant) => grant.keep("heir"));
  await assert.rejects(agent.acquire(locks), { code: "already_exists" });
});
