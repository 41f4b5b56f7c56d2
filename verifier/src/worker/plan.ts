// What an Apply writes, and what a used id tells a job.
import { type Form, isID, noFloor, type Step, unclear, type Writes, withEnding } from "./form.js";

export const answers = {
  unproved: 0,
  done: 1,
  spent: 8,
  refused: 9,
  reused: 10,
  tooLarge: 12,
  calledOff: 14,
  failed: 15,
  tooOld: 16,
};
const verdicts = { done: 1, missing: 3, otherVersion: 4, belowFloor: 5, notANumber: 6, overflow: 7 };
export const unwritten = 1n << 62n;

/** A record as its grant found it. `version` is as callers see it. */
export interface Found {
  version: bigint;
  token: bigint;
  value: Buffer | undefined;
}

/** A plan's verdict, the name that has stopped it if any, and its writes. */
export interface Result {
  verdict: number;
  stoppedBy?: Buffer;
  writes: Writes;
}

/** Works out what the cluster must have written, given the granted records. */
export function runPlan({ claims, memo }: Form, records: Found[]): Result {
  const spending = (value: Buffer): Writes => new Map(claims.filter(isID).map((_, at) => [at, value]));
  const writes = spending(memo);
  for (const [at, { name, change }] of claims.entries()) {
    if (!change) continue;
    const record = records[at] as Found;
    const value = newValue(change, record);
    if (typeof value === "number") {
      const isCondition = value <= verdicts.belowFloor;
      return { verdict: value, stoppedBy: name, writes: isCondition ? spending(withEnding(1, memo)) : new Map() };
    }
    if (value || record.value) writes.set(at, value);
  }
  return { verdict: verdicts.done, writes };
}

/** Returns a verdict if the change cannot be made. */
function newValue({ add, value, atLeast = noFloor, ifVersion, ifExists }: Step, found: Found) {
  if (ifExists && !found.value) return verdicts.missing;
  const meets =
    ifVersion === undefined || ifVersion === found.version || (ifVersion === 0n && found.version >= unwritten);
  if (!meets) return verdicts.otherVersion;
  if (add === undefined) return value;
  const digits = found.value?.toString("latin1") ?? "0";
  if (digits.length > 64 || !/^[+-]?\d+(\r?\n)?$/.test(digits)) return verdicts.notANumber;
  const [before, sum] = [BigInt(digits), BigInt(digits) + add];
  if (BigInt.asIntN(64, before) !== before) return verdicts.notANumber;
  if (sum >= 2n ** 63n || (sum < noFloor && atLeast === noFloor)) return verdicts.overflow;
  return sum < atLeast ? verdicts.belowFloor : Buffer.from(String(sum));
}

/** Returns what a job learns from the value of an id that is used. */
export function answerOfUsedID(value: Buffer | undefined, job: Buffer): number {
  const memo = value?.length === 12 ? value : Buffer.alloc(12);
  if (memo.equals(unclear)) return answers.tooOld;
  const differs = (from: number, to: number) => memo[from] && job[from] && memo.compare(job, from, to, from, to) !== 0;
  if ((job[0] === 255 && memo[1] && !memo[7]) || differs(1, 7) || differs(7, 12)) return answers.reused;
  const byEnding: Record<number, number> = {
    0: answers.spent,
    5: answers.spent,
    3: answers.calledOff,
    4: answers.failed,
  };
  return byEnding[memo.readUInt8()] ?? answers.refused;
}
