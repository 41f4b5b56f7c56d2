// Stands between a worker and its agent, and can change or lose their messages.

import { once } from "node:events";
import { mkdtempSync } from "node:fs";
import { connect, createServer, type Socket } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { kinds, message } from "../wire.js";
import { dir, socket } from "./rig.js";

/** Given the kind of a call, and its body or its answer's, returns the body to pass on, or "cut" to hang up. */
export type Filter = (kind: number, body: Buffer) => Buffer | "cut" | { failed: Buffer } | { done: Buffer };

export const unchanged: Filter = (_, body) => body;

/** Returns its path, the kinds of the calls so far, and the workers' connections. */
export async function relay(t: TestContext, onCall = unchanged, onAnswer = unchanged) {
  const path = join(mkdtempSync(join(dir, "relay")), "sock");
  const [calls, streams] = [[] as number[], [] as Socket[]];

  async function passOn(source: Socket, sink: Socket, asked: Map<number, number>): Promise<void> {
    let bytes = Buffer.alloc(0);
    for await (const data of source) {
      bytes = Buffer.concat([bytes, data]);
      while (bytes.length >= 4 && bytes.length >= 4 + bytes.readUInt32BE()) {
        const [end, kind, number] = [4 + bytes.readUInt32BE(), bytes.readUInt8(4), bytes.readUInt32BE(5)];
        if (kind < kinds.Done) {
          calls.push(kind);
          asked.set(number, asked.get(number) ?? kind);
        }
        const given = bytes.subarray(9, end);
        const body = kind < kinds.Done ? onCall(kind, given) : onAnswer(asked.get(number) ?? 0, given);
        if (body === "cut") {
          return;
        }
        const [said, passed] =
          "failed" in body ? [kinds.Failed, body.failed] : "done" in body ? [kinds.Done, body.done] : [kind, body];
        sink.write(message(said, number, passed.toString("latin1")), "latin1");
        bytes = bytes.subarray(end);
      }
    }
  }

  const server = createServer((worker) => {
    const [agent, asked] = [connect(socket), new Map()];
    streams.push(worker);
    const hangUp = () => [worker, agent].map((end) => end.destroy());
    passOn(worker, agent, asked).then(hangUp, hangUp);
    passOn(agent, worker, asked).then(hangUp, hangUp);
  });
  t.after(() => void [server.close(), streams.map((stream) => stream.destroy())]);
  await once(server.listen(path), "listening");
  return { path, calls, streams };
}
