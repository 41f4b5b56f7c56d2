// Posts the transfers on standard input, one a line as ID FROM TO AMOUNT [ISSUED], and prints each one's outcome.
// ISSUED is when the transfer was ordered, such as 2027-01-08T12:00:00Z. Give the same time with every delivery.

import { existsSync } from "node:fs";
import { createInterface } from "node:readline";
import { Agent } from "./agent.js";
import { post } from "./transfer.js";

const socket = process.argv[2];
if (socket === undefined) {
  console.error("usage: echo ID FROM TO AMOUNT [ISSUED] | node dist/worker.js SOCKET");
  process.exit(2);
}
if (!existsSync(socket)) {
  console.error(`waiting for ${socket}, which \`lockledger agent\` makes`);
}
const agent = new Agent(socket);
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();

async function work(): Promise<void> {
  for (let line = await lines.next(); !line.done; line = await lines.next()) {
    if (line.value.trim() === "") {
      continue;
    }
    try {
      const [, id, from, to, amount, issued] = /^(\S+) (\S+) (\S+) (\d+)(?: (\S+))?$/.exec(line.value.trim()) ?? [];
      if (!id || !from || !to || !amount) {
        throw new Error("expected ID FROM TO AMOUNT [ISSUED]");
      }
      console.log(id, await post(agent, { id, issued, from, to, amount: BigInt(amount) }));
    } catch (error) {
      console.error(`${JSON.stringify(line.value)}: ${error}`);
      process.exitCode = 1;
    }
  }
}

await Promise.all(Array.from({ length: 64 }, work));
