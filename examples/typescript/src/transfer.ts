import { setTimeout as sleep } from "node:timers/promises";
import { type Agent, AgentError } from "./agent.js";

export interface Transfer {
  id: string;
  from: string;
  to: string;
  amount: bigint;
}

export type Outcome = "posted" | "already posted" | "insufficient funds";

// After "unknown" the commit may be saved. The id makes trying again safe even so.
const passing = ["aborted", "unavailable", "unknown", "not_found"];
const patienceMs = 60_000;

/** Posts a transfer exactly once, however often it is delivered. */
export async function post(agent: Agent, transfer: Transfer): Promise<Outcome> {
  if (transfer.from === transfer.to || transfer.amount <= 0n) {
    throw new Error(`${transfer.id} needs two accounts and an amount above zero`);
  }
  for (const start = performance.now(); ; await sleep(100)) {
    try {
      return await attempt(agent, transfer);
    } catch (error) {
      if (error instanceof AgentError && error.code === "already_exists") {
        return "already posted";
      }
      if (!(error instanceof AgentError && passing.includes(error.code)) || performance.now() - start > patienceMs) {
        throw error;
      }
    }
  }
}

async function attempt(agent: Agent, { id, from, to, amount }: Transfer): Promise<Outcome> {
  const grant = await agent.acquire({ exclusive: [from, to], once: id });
  const balance = (name: string) => {
    const text = grant.text(name);
    if (text === undefined) {
      throw new Error(`there is no account ${name}`);
    }
    // BigInt would read a blank as zero.
    if (!/^-?\d+$/.test(text.trim())) {
      throw new Error(`${name} does not hold a whole number`);
    }
    return BigInt(text);
  };
  try {
    if (balance(from) < amount) {
      return "insufficient funds";
    }
    await grant.commit({ [from]: String(balance(from) - amount), [to]: String(balance(to) + amount) });
    return "posted";
  } finally {
    await grant.release();
  }
}
