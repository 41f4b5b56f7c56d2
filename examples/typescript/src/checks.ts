// What this package uses of the package `lockledger-verifier`, which only workers with agents on the network need.

import { createRequire } from "node:module";
import type { Found } from "./wire.js";

export interface Step {
  name: Buffer;
  add?: bigint;
  value?: Buffer;
  atLeast?: bigint;
  ifVersion?: bigint;
  ifExists?: boolean;
}

export interface Asked {
  method: string;
  locks: { mode: number; name: Buffer }[];
  changes?: Step[];
  once?: Buffer;
  issued?: bigint;
  noWait?: boolean;
  label?: Buffer;
  turn?: Buffer;
  peek?: boolean;
}

/** A call, and what its proofs have shown. The checks return the log's answer, or zero if they show none. */
export interface Checked {
  readonly spansShards: boolean;
  readonly inTurn: boolean;
  readonly result: { verdict: number; stoppedBy?: Buffer };
  check(then: unknown, proof: Buffer): number;
  writesOf(method: string, given: Step[]): unknown;
  checkCommit(then: unknown, proof: Buffer, nonce: Buffer, writes: unknown): number;
  passed(before: Checked): boolean;
  left(): Map<string, Found>;
  proofFile(): Buffer;
}

/** A commit as its proof shows it. Each write is its name, its old and new values, and its version. */
export interface Proved {
  cursor: Buffer;
  ending: string;
  ids: Buffer[];
  writes: unknown[][];
}

export interface Profile {
  readonly knownRules: number;
  readonly trust: { readonly files: unknown };
  setIn(shard: number): number;
  begin(asked: Asked, nonce: Buffer): Checked;
  checkStatement(name: Buffer, proofs: Buffer[]): Proved[];
  checkJob(once: Buffer, proof: Buffer): Proved;
  keyOfAgent(certificate: Buffer): Buffer | undefined;
  follow(shard: number, handOver: Buffer): Promise<void>;
  report(agent: Buffer, checked: Checked, nonce: Buffer, answer: Buffer): Promise<string>;
}

/** A failed check. One that has a `shard` can go on after that shard's next hand-over. */
export type Refusal = Error & { failure: string; shard?: number };

export const isRefusal = (error: unknown): error is Refusal => error instanceof Error && "failure" in error;

export function openProfile(dir: string): Profile {
  let verifier: { Profile: new (dir: string) => Profile };
  try {
    verifier = createRequire(import.meta.url)("lockledger-verifier");
  } catch (cause) {
    const why = "an agent on the network must be checked, which needs the package lockledger-verifier and Node 20.19";
    throw new Error(why, { cause });
  }
  return new verifier.Profile(dir);
}
