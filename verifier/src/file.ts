// Tells the kinds of file apart, and their formats, by their first bytes.
import { checkJobs, type Job, jobStart } from "./books/job.js";
import { checkStatement, type Statement, statementStart } from "./books/statement.js";
import { type Claim, checkClaim, claimMagic } from "./claim.js";
import type { Cluster } from "./cluster.js";
import { checkEvidence } from "./evidence.js";
import * as evidence1 from "./format1/evidence.js";
import * as proof1 from "./format1/proof.js";
import { checkPeek, type Peek, peekMagic } from "./peek.js";
import { checkProof, type Proven, proofMagic } from "./proof.js";
import { attempt, must, Refusal } from "./reader.js";

const maxOther = (64 << 20) + 1024;
/** The proof of a large read shows up to 256 MiB of values, twice. */
export const maxFile = 1 << 30;

export type Verdict = ReturnType<typeof checkEvidence | typeof evidence1.checkEvidence>;

export type Shown =
  | { entries: Proven[] }
  | { verdict: Verdict }
  | { claim: Claim }
  | { peek: Peek }
  | { statement: Statement }
  | { jobs: Job[] };

export function checkFile(cluster: Cluster, input: Buffer): Shown {
  const result = attempt(() => checkByFormat(cluster, input));
  if (!(result instanceof Refusal)) return result;
  // What does not decode names no epoch, and may be of the newest file's rules.
  if (result.failure === "malformed") cluster.checkRules();
  throw result;
}

function checkByFormat(cluster: Cluster, input: Buffer): Shown {
  must(input.length <= maxFile, "malformed", "the file is over 1 GiB");
  const startsWith = (magic: string) => input.toString("latin1", 0, magic.length) === magic;
  if (startsWith(proofMagic)) return { entries: checkProof(cluster, input) };
  if (startsWith(statementStart)) return { statement: checkStatement(cluster, input) };
  if (startsWith(jobStart)) return { jobs: checkJobs(cluster, input) };
  must(input.length <= maxOther, "malformed", "the file is over 64 MiB and 1 KiB");
  if (startsWith(peekMagic)) return { peek: checkPeek(cluster, input) };
  if (startsWith(claimMagic)) return { claim: checkClaim(cluster, input) };
  if (startsWith(proof1.proofMagic)) return { entries: proof1.checkProof(cluster, input) };
  if (startsWith(evidence1.evidenceMagic)) return { verdict: evidence1.checkEvidence(cluster, input) };
  return { verdict: checkEvidence(cluster, input) };
}
