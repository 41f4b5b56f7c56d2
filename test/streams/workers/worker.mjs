// The TypeScript worker of ../README.md.
import { createInterface } from "node:readline";
import { Agent, AgentError } from "lockledger";

const reasons = "busy condition called-off job-failed id-reused too-old too-early may-have-run".split(" ");
const endings = { commit: "commit", "mark-done": "markDone", "mark-failed": "markFailed" };
const [agents, grants, watches] = [new Map(), new Map(), new Map()];

function job(grant, names, how) {
  if (how === "" || how === "half") grant.set(names[0], "1");
  for (const name of how === "declines" ? names : []) grant.keep(name);
}

async function run(client, signal, verb, name = "", other = "") {
  if (verb === "open") {
    agents.set(client, new Agent({ agents: other.split(","), profile: name }));
  }
  const [agent, locks] = [agents.get(client), { exclusive: [name], once: name }];
  const jobs = [name, other].map((n) => ({ once: name + n, changes: [{ name: n, add: 1n }] }));
  if (verb === "get") await agent.get([name], signal);
  if (verb === "apply") await agent.apply([{ name, add: 1n }], undefined, 0, signal);
  if (verb === "flood") {
    const write = (_, n) => agent.apply([{ name: `${name}/${n}`, text: "x".repeat(60_000) }], undefined, 0, signal);
    await Promise.all(Array.from({ length: 600 }, write));
  }
  if (verb === "call-off") await agent.callOff(name, 0, signal);
  if (verb === "update") {
    const exclusive = other ? [name, `${name}/second`] : [name];
    await agent.update({ ...locks, exclusive }, (grant) => job(grant, exclusive, other), 10, signal);
  }
  if (verb === "watch") await watches.set(client, watches.get(client) ?? agent.watch(name)).get(client).next();
  if (verb === "batch") await agent.batch(jobs, 0, signal);
  if (verb === "acquire") grants.set(client, { grant: await agent.acquire(locks, signal), record: name });
  if (verb in endings) {
    // These take no signal, so nothing can cancel them.
    const { grant, record } = grants.get(client);
    if (verb === "commit") grant.set(record, "1");
    await grant[endings[verb]]();
  }
  return verb === "lost" && !grants.get(client).grant.lost.aborted ? "held" : "ok";
}

function outcomeOf(error) {
  if (!(error instanceof AgentError)) return /left out/.test(error) ? "incomplete" : String(error);
  if (["unknown", "already_exists"].includes(error.code)) return error.code;
  return reasons.includes(error.reason) ? error.reason : "unwritten";
}

for await (const line of createInterface({ input: process.stdin })) {
  const [client, timeoutMs, ...words] = line.trim().split(" ");
  run(client, AbortSignal.timeout(Number(timeoutMs)), ...words)
    .catch(outcomeOf)
    .then((outcome) => console.log(client, outcome));
}
