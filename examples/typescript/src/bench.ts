// Measures how many grants a second Node workers get, flat out. Use it on a cluster that is made for that.
//
// Nine jobs in ten lock one account shared and release it. The others move money between two. A grant is one record.
// It finds its agent by LOCKLEDGER_PROFILE and LOCKLEDGER_AGENTS, and ends by checking each account that it has changed.

import { fork } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { parseArgs } from "node:util";
import { Agent } from "./agent.js";

const [valueSize, batch, skew] = [128, 256, 0.6];
const option = (value: number) => ({ type: "string", default: String(value) }) as const;
const { values } = parseArgs({
  options: {
    processes: option(6),
    tasks: option(400),
    records: option(1_000_000),
    seconds: option(10),
    "per-read": option(1),
  },
});
const [processes, tasks, perRead] = [Number(values.processes), Number(values.tasks), Number(values["per-read"])];
const [records, seconds] = [Number(values.records), Number(values.seconds)];
if (!(Math.min(processes, tasks, perRead, records - 1, seconds) > 0)) {
  console.error("usage: node dist/bench.js [--processes N] [--tasks N] [--records N] [--seconds N] [--per-read N]");
  process.exit(2);
}
// The account of rank n is picked in proportion to the integral of x^-skew from n - 0.5 to n + 0.5.
const [least, most] = [0.5 ** (1 - skew), (records + 0.5) ** (1 - skew)];
const agent = new Agent();
const textOf = (balance: number) => String(balance).padStart(valueSize);
const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);
const add = (moved: Map<string, number>, name: string, n: number) => moved.set(name, (moved.get(name) ?? 0) + n);

async function work(prefix: string) {
  const [moved, transferTimes] = [new Map<string, number>(), [] as number[]];
  const [began, processor] = [performance.now(), process.cpuUsage()];
  const pick = () => `${prefix}${Math.floor((least + Math.random() * (most - least)) ** (1 / (1 - skew)) - 0.5)}`;
  let grants = 0;

  async function transfer(payer: string, payee: string): Promise<void> {
    const called = performance.now();
    await agent.update({ exclusive: [payer, payee] }, (grant) => {
      grant.set(payer, textOf(Number(grant.text(payer)) - 1));
      grant.set(payee, textOf(Number(grant.text(payee)) + 1));
    });
    transferTimes.push(performance.now() - called);
    add(add(moved, payer, -1), payee, 1);
    grants += 2;
  }

  async function task(): Promise<void> {
    while (performance.now() < began + 1000 * seconds) {
      const [name, payee] = [pick(), Math.random() < 0.1 ? pick() : undefined];
      if (payee === undefined) {
        const shared = perRead === 1 ? [name] : [...new Set(Array.from({ length: perRead }, pick))];
        const grant = await agent.acquire({ shared });
        if (shared.some((read) => grant.text(read)?.length !== valueSize)) {
          throw new Error(`one of ${shared} has no balance`);
        }
        await grant.release();
        grants += shared.length;
      } else if (payee !== name) {
        await transfer(name, payee);
      }
    }
  }

  await Promise.all(Array.from({ length: tasks }, task));
  const { user, system } = process.cpuUsage(processor);
  return { grants, ms: performance.now() - began, us: user + system, transferTimes, moved };
}

async function load(prefix: string): Promise<void> {
  let next = 0;
  const loader = async () => {
    while (next < records) {
      const first = next;
      next = Math.min(next + batch, records);
      await agent.apply(
        Array.from({ length: next - first }, (_, n) => ({ name: prefix + (first + n), text: textOf(0) })),
      );
    }
  };
  await Promise.all(Array.from({ length: 8 }, loader));
}

async function inChild(prefix: string): ReturnType<typeof work> {
  const env = { ...process.env, BENCH_PREFIX: prefix };
  const child = fork(process.argv[1] as string, process.argv.slice(2), { env, serialization: "advanced" });
  child.on("exit", (status) => status !== 0 && process.exit(1));
  return (await once(child, "message"))[0];
}

async function main(): Promise<void> {
  const prefix = `bench/${randomUUID().slice(0, 8)}/`;
  await load(prefix);
  const tallies = await Promise.all(Array.from({ length: processes }, () => inChild(prefix)));
  const moved = new Map<string, number>();
  for (const [name, n] of tallies.flatMap((tally) => [...tally.moved])) {
    add(moved, name, n);
  }
  let wrong = 0;
  for (const names = [...moved.keys()]; names.length > 0; ) {
    const some = names.splice(-4096);
    const texts = await agent.get(some);
    wrong += some.filter((name, at) => texts[at] !== textOf(moved.get(name) ?? 0)).length;
  }
  const grants = sum(tallies.map((tally) => tally.grants));
  const times = tallies.flatMap((tally) => tally.transferTimes).sort((a, b) => a - b);
  const at = (share: number) => Math.round(times[Math.floor(share * times.length)] ?? 0);
  console.log(
    `${Math.round((1000 * grants) / Math.max(...tallies.map((tally) => tally.ms)))} grants a second;` +
      ` ${Math.round(sum(tallies.map((tally) => tally.us)) / grants)} µs of the workers' time for each;` +
      ` a transfer's p50 ${at(0.5)} ms, p99 ${at(0.99)} ms; ${wrong} of ${moved.size} balances wrong`,
  );
  process.exitCode = wrong > 0 ? 1 : 0;
}

if (process.send && process.env.BENCH_PREFIX) {
  process.send(await work(process.env.BENCH_PREFIX), () => process.disconnect());
} else {
  await main();
}
