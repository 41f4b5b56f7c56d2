// Refuses a job that the cluster would, so that a batch can refuse it before any of its other jobs has run.
// The verifier has these rules too, but a worker with a local agent need not install it.

import { AgentError } from "./errors.js";
import { type Bytes, type Fields, invalid, type Step, textOfBytes } from "./fields.js";

const [maxValue, maxCommit, maxName, maxLabel, maxLocks, maxAsked] = [64 << 10, 1 << 20, 256, 100, 16_384, 3 << 19];
const [firstDate, lastDate] = [2000, 2100].map((year) => BigInt(Date.UTC(year, 0)) * 1_000_000n) as [bigint, bigint];
const [memoSize, perRecord] = [12, 32];

/** Takes the fields of an Apply, and throws an AgentError unless they are those of a valid job with an id. */
export function requireValidJob({ once, issued = firstDate, label = "", changes = [] }: Fields): void {
  if (!once || changes.length === 0) {
    throw invalid("each job of a batch needs a once id and a change");
  }
  if (issued < firstDate || issued > lastDate) {
    throw invalid("issued is before the year 2000, or after 2100");
  }
  if (label.length > maxLabel) {
    throw invalid(`a label may have ${maxLabel} bytes`);
  }
  const merged = new Map<Bytes, Step>();
  for (const change of changes) {
    merged.set(change.name, merge(merged.get(change.name), change));
  }
  const names = [`\0${once}`, ...merged.keys()].map((name) => name.length);
  if (changes.length >= maxLocks || names.some((size) => size > maxName)) {
    throw tooLarge(`a job may have ${maxLocks} names and ids, of ${maxName} bytes each`);
  }
  const values = changes.map(({ value = "" }) => value.length);
  if (memoSize + sum(values) > maxCommit || values.some((size) => size > maxValue)) {
    throw tooLarge(`a value may have ${maxValue} bytes, and all together ${maxCommit}`);
  }
  if (perRecord * names.length + sum(names) + sum(values) > maxAsked) {
    throw tooLarge(`names and values, with ${perRecord} bytes for each record, may have ${maxAsked} bytes`);
  }
}

/** Adds a change to the earlier ones of its record. */
function merge(earlier: Step | undefined, step: Step): Step {
  const refuse = (why: string) => invalid(`${JSON.stringify(textOfBytes(step.name))} ${why}`);
  if (step.name === "" || step.name.startsWith("\0")) {
    throw refuse("is empty, or starts with a zero byte");
  }
  if (step.add === undefined && step.atLeast !== undefined) {
    throw refuse("has atLeast, which goes only with add");
  }
  if (!earlier) {
    return step;
  }
  if (earlier.add === undefined || step.add === undefined) {
    throw refuse("is set or deleted beside another change");
  }
  const [add, ifVersion] = [earlier.add + step.add, step.ifVersion ?? earlier.ifVersion];
  if (ifVersion !== (earlier.ifVersion ?? ifVersion) || add >= 2n ** 64n || -add >= 2n ** 64n) {
    throw refuse("is expected at two versions, or its adds overflow");
  }
  return { name: step.name, add, ifVersion };
}

const sum = (sizes: number[]) => sizes.reduce((a, b) => a + b, 0);
const tooLarge = (why: string) => new AgentError("resource_exhausted", why);
