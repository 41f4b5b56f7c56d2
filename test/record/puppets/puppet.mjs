// Makes the calls that its standard input asks for, with the TypeScript package. See ../puppet.go.

import { createInterface } from "node:readline";
import { Agent, AgentError } from "lockledger";

const agent = new Agent();
const leaseMs = Number(process.env.LEASE_MS);
const holders = new Map(); // of each call that waits for an order, what to give that to

const shown = (version, token, text) => `${version},${token},${text === undefined ? "-" : `=${text}`}`;

function changeOf(word) {
  const [name, action, argument, floor, version, exists] = word.split(",");
  return {
    name,
    ...(action === "add" ? { add: BigInt(argument) } : action === "put" ? { text: argument.slice(1) } : { delete: true }),
    ...(floor !== "-" && { atLeast: BigInt(floor) }),
    ...(version !== "-" && { ifVersion: BigInt(version) }),
    ...(exists === "true" && { ifExists: true }),
  };
}

async function make(number, [verb, timeout, once, issued, ...records]) {
  const signal = timeout === "-" ? undefined : AbortSignal.timeout(Number(timeout));
  const id = { ...(once !== "-" && { once }), ...(issued !== "-" && { issued }) };
  const named = (modes) => records.filter((word) => modes.includes(word[0])).map((word) => word.slice(1));
  const locks = { ...id, exclusive: named("x"), shared: named("s"), noWait: verb === "try", holdMs: leaseMs, leaseMs };
  const ask = (...words) => {
    console.log([number, ...words].join(" "));
    return new Promise((resolve) => holders.set(number, resolve));
  };

  async function hold(grant) {
    let order = await ask("held", ...named("sx").map((name) => shown(grant.version(name), grant.token(name), grant.text(name))));
    while (order[0] === "remaining") {
      order = await ask("ok", grant.lost.aborted ? 0 : 1);
    }
    const writes = new Map(order.slice(1).map((word) => word.split(",")));
    for (const name of order[0] === "commit" ? locks.exclusive : []) {
      if (!writes.has(name)) grant.keep(name);
      else if (writes.get(name) === "-") grant.delete(name);
      else grant.set(name, writes.get(name).slice(1));
    }
    if (order[0] === "fail") throw new AgentError("mine", "the job has failed");
    return order[0];
  }

  if (verb === "read") {
    return (await agent.read(records, signal)).map(({ version, text }) => shown(version, "-", text));
  } else if (verb === "peek") {
    const { version, text } = await agent.peek(records[0], signal);
    return [shown(version, "-", text)];
  } else if (verb === "apply") {
    const changes = records.map(changeOf);
    const values = await agent.apply(changes, id.once && id, undefined, signal);
    return changes.map(({ name }) => shown("-", "-", values.get(name)));
  } else if (verb === "calloff") {
    await agent.callOff(id, undefined, signal);
  } else if (verb === "update") {
    await agent.update(locks, hold, undefined, signal);
  } else {
    const grant = await agent.acquire(locks, signal);
    await grant[{ commit: "commit", release: "release", markfailed: "markFailed" }[await hold(grant)]]();
  }
  return [];
}

for await (const line of createInterface({ input: process.stdin })) {
  const [number, ...words] = line.trim().split(" ");
  const holder = holders.get(number);
  if (holders.delete(number)) {
    holder(words);
    continue;
  }
  make(number, words).then(
    (records) => console.log([number, "ok", ...records].join(" ")),
    (error) => console.log(`${number} error ${error.code} ${error.reason || "-"} ${error.message.replaceAll("\n", " ")}`),
  );
}
process.exit();
