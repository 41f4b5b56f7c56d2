// Posts the transfers on standard input, one a line, and prints each one's outcome.

import { existsSync } from "node:fs";
import { createInterface } from "node:readline";
import { Agent } from "./agent.js";
import { post } from "./transfer.js";

const socket = process.argv[2];
if (socket === undefined) {
  console.error("usage: echo ID FROM TO AMOUNT | node dist/worker.js SOCKET");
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
      const [, id, from, to, amount] = /^(\S+) (\S+) (\S+) (\d+)$/.exec(line.value.trim()) ?? [];
      if (!id || !from || !to || !amount) {
        throw new Error("expected ID FROM TO AMOUNT");
      }
      console.log(id, await post(agent, { id, from, to, amount: BigInt(amount) }));
    } catch (error) {
      console.error(`${JSON.stringify(line.value)}: ${error}`);
      process.exitCode = 1;
    }
  }
}

await Promise.all(Array.from({ length: 64 }, work));
