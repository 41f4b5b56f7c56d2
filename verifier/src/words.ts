// Results in plain words.
import { isUtf8 } from "node:buffer";
import type { Job } from "./books/job.js";
import type { Statement } from "./books/statement.js";
import { stamp } from "./books/text.js";
import type { Claim } from "./claim.js";
import type { Shown, Verdict } from "./file.js";
import type { Peek } from "./peek.js";
import type { Proven } from "./proof.js";

/** Quotes a name or value. The accused chose these bytes, so none may steer the terminal or pose as a verdict. */
export function quote(hex: string): string {
  const bytes = Buffer.from(hex, "hex");
  if (!isUtf8(bytes)) return `0x${hex}`;
  return JSON.stringify(bytes.toString()).replace(
    /[\p{C}\p{Zl}\p{Zp}]/gu,
    (c) => `\\u{${c.codePointAt(0)?.toString(16)}}`,
  );
}

export function tell(shown: Shown): Iterable<string> {
  if ("entries" in shown) return tellProof(shown.entries);
  if ("claim" in shown) return tellClaim(shown.claim);
  if ("peek" in shown) return tellPeek(shown.peek);
  if ("statement" in shown) return tellStatement(shown.statement);
  return "jobs" in shown ? tellJobs(shown.jobs) : tellVerdict(shown.verdict);
}

function tellVerdict(v: Verdict): string[] {
  const restsOn = {
    proof: `${v.coordinator}'s own signature, and needs nobody else's word`,
    finding: `the word of ${v.signers.join(", ")}, which is ${v.deposes ? "a" : "less than a"} quorum of the witnesses`,
    delay: `the word and the clock of one witness, ${v.signers.join()}`,
    report: `the word of one ${v.charge === "false-bundle" ? "witness" : "client"} alone, ${v.signers.join()}`,
    overtaking: `a certified receipt, and for the name, the count and the write's times on the word of ${v.signers.join()}`,
  };
  const other = `the ${v.charge === "bad-agent" ? "agent" : "gateway"} with the key ${v.key}`;
  const who = v.kind === "overtaking" ? "nobody is accused, but" : v.coordinator || other;
  const record = v.record && `record ${quote(v.record)}, `;
  const batch = v.batch === "0" ? "" : `, batch ${v.batch}`;
  return [
    `Valid ${v.kind} ${v.id} (${v.charge}): ${who} ${v.deed}.`,
    ...(v.detail ? [`In particular: ${v.detail}.`] : []),
    `Where: ${record}shard ${v.shard}, epoch ${v.epoch}${batch}.`,
    `It rests on ${restsOn[v.kind]}. It ${v.deposes ? "deposes" : "does not depose"} the coordinator.`,
  ];
}

const happened = [
  "queued",
  "granted at once",
  "granted after waiting",
  "released",
  "closed with a write",
  "expired",
  "granted and closed at once",
  "granted and closed at once, with a write",
];

/** Yields a line at a time, since a large read's values, quoted, take gigabytes. */
export function* tellProof(entries: Proven[]): Generator<string> {
  yield "Valid grant proof. A quorum of witnesses certified each entry, and each grant kept the lock rules:";
  for (const e of entries) {
    const ticket = `${["shared", "exclusive"][e.mode - 1] ?? `mode ${e.mode}`} ticket ${e.ticket} of session ${e.session.slice(0, 16)}`;
    const hash =
      /^0*$/.test(e.valueHash) || e.version === "0" ? ", no value" : `, a value with the SHA-256 ${e.valueHash}`;
    const value = e.value === null ? hash : `, value ${quote(e.value)}`;
    const old = e.replaced === undefined ? "" : ` in place of ${e.replaced === null ? "none" : quote(e.replaced)}`;
    const who = e.key ? `asked by the key ${e.key}, ` : "";
    const [first, last] = [e.time, e.latestTime].map((time) =>
      new Date(Number(BigInt(time) / 1_000_000n)).toISOString(),
    );
    const when = first === last ? `at ${first}` : `between ${first} and ${last}`;
    const where = `shard ${e.shard}, epoch ${e.epoch}, batch ${e.batch}`;
    const dated = `${when} (${where})${e.orEarlier ? " or at any earlier time" : ""}`;
    yield `  ${quote(e.record)}: ${ticket} was ${happened[e.kind - 1]}; version ${e.version}${value}${old}\n    ${who}witnessed ${dated}`;
  }
}

function tellClaim(c: Claim): string[] {
  const row = (r: Claim["days"][number]) =>
    `  ${r.day} ${r.coordinator || "-"}: ${r.unservedMs / 1000} unserved seconds and ${r.convictions} convictions; ` +
    `of ${r.requests} requests, ${r.late} late, ${r.lateApart} late apart and ${r.unknown} unknown`;
  return [
    `Valid claim from ${c.from} to ${c.to}, against a reply time of ${c.replyTimeMs} ms:`,
    ...[...c.days, { ...c, day: "in", coordinator: "all" }].map(row),
    ...c.convicted.map((id) => `One conviction is by the evidence ${id}.`),
    ...c.undated.map((id) => `A further conviction, by the evidence ${id}, may be older than the period.`),
    ...c.without.map((key) => `The calls of the key ${key} are left out.`),
    "A quorum of witnesses has signed each unserved second and each conviction.",
    `The counts of requests are not proved. ${c.signer ? `They are the word of ${c.signer}` : "Nobody has signed them"}.`,
  ];
}

const valueOrNone = (value: string | null | undefined) => (typeof value === "string" ? quote(value) : "none");

function* tellPeek(p: Peek): Generator<string> {
  yield `Valid peek. It is no grant. A quorum of witnesses certified that ${quote(p.record)} had version ${p.version} and the value ${valueOrNone(p.value)}.`;
  yield `The key ${p.key} asked. They saw batch ${p.batch} of shard ${p.shard} between ${stamp(BigInt(p.time))} and ${stamp(BigInt(p.latestTime))}.`;
  if (p.orEarlier) yield "The answer was certified late, as after a failover, so the value may be from before that.";
  if (p.pinned) yield "A transfer across shards held the record. This file does not show that it was still undecided.";
}

function* tellStatement(s: Statement): Generator<string> {
  yield `Valid statement of ${quote(s.name)}, with ${s.lines} lines${s.from ? `, from ${s.from}` : ""}${s.to ? `, before ${s.to}` : ""}.`;
  yield "A quorum of witnesses certified each line's version and value, and each id that it shows from the record's own shard.";
  for (const end of s.unproved) yield `The ${end.toUpperCase()} IS UNPROVED, so lines may be missing there.`;
  for (const version of s.leaps) yield `The LEAP to version ${version} IS UNPROVED, so lines may be missing before it.`;
  if (s.borderline > 0) yield `Writes that only the maker's word puts outside the period: ${s.borderline}.`;
  if (s.misdated > 0) yield `Lines that are dated later than their certificates allow: ${s.misdated}.`;
  if (s.unproved.length + s.leaps.length === 0) yield `No write is missing, up to ${s.completeUntil}.`;
  yield "The exact times, the keys and any other ids are the word of whoever made it.";
}

function* tellJobs(jobs: Job[]): Generator<string> {
  yield "Valid job. A quorum of witnesses certified its ending, and each write's version and new value.";
  for (const { id, ending, writes } of jobs) {
    yield `${quote(id)}: ${ending}`;
    for (const w of writes) {
      yield `  ${quote(w.record)}: version ${w.version}, value ${valueOrNone(w.value)} in place of ${valueOrNone(w.old)}`;
      if (w.elsewhere) yield "    UNPROVED: that this write, which is in another shard than the id, is the job's.";
      if (!w.oldProved) yield "    UNPROVED: its old value.";
    }
  }
  yield "Its exact time, its key, and that it wrote nothing else are the word of whoever made the file.";
}
