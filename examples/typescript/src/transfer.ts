import { type Agent, AgentError, type Issued } from "./agent.js";

export interface Transfer {
  id: string;
  /** When it was ordered. Without it, a delivery that comes after the cluster has forgotten the id is paid again. */
  issued?: Issued;
  from: string;
  to: string;
  amount: bigint;
}

export type Outcome = "posted" | "already posted" | "refused" | "called off";

/** Posts a transfer at most once, however often it is delivered. One that was refused stays refused. */
export async function post(agent: Agent, { id, issued, from, to, amount }: Transfer): Promise<Outcome> {
  if (from === to || amount <= 0n) {
    throw new Error(`${id} needs two accounts and an amount above zero`);
  }
  const debit = { name: from, add: -amount, atLeast: 0n };
  const credit = { name: to, add: amount, ifExists: true };
  try {
    await agent.apply([debit, credit], { once: id, issued });
    return "posted";
  } catch (error) {
    if (error instanceof AgentError && error.reason === "condition") {
      return "refused";
    }
    if (error instanceof AgentError && error.calledOff) {
      return "called off";
    }
    if (error instanceof AgentError && error.code === "already_exists") {
      return "already posted";
    }
    throw error;
  }
}
