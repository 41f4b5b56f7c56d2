// Results in plain words.
import { isUtf8 } from "node:buffer";
import type { Claim } from "./claim.js";
import type { Verdict } from "./file.js";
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

export function tellVerdict(v: Verdict): string[] {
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
    yield `  ${quote(e.record)}: ${ticket} was ${happened[e.kind - 1]}; version ${e.version}${value}${old}\n    ${who}witnessed ${when} (${where})`;
  }
}

export function tellClaim(c: Claim): string[] {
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
