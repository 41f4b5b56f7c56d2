// Evidence of forms 1 to 4 and 8 to 10, which rests on the coordinator's own signature.
// Each function decodes its form, and returns the check to run once the whole piece has decoded.
import { type Body, bodyFault, readBody, readRest } from "./body.js";
import type { Charge, Fault } from "./charges.js";
import { type Cluster, inEpoch, inEpochOf, readCertificate, readHeader, readProposal, type Signed } from "./cluster.js";
import { climb, digest, leaf, readPath, sha256, verifies } from "./crypto.js";
import { checkItem, entryHash, isGrant, judge, readEntry } from "./lock.js";
import { type Chained, chained, continues, type Part, readPart, readStamp } from "./part.js";
import { attempt, decode, firstBreak, must, type Reader, Refusal } from "./reader.js";

export type Cheat = (cluster: Cluster) => Fault & { header: Signed };

const oneLog = (a: Signed, b: Signed) => a.shard === b.shard && a.epoch === b.epoch && a.leader.equals(b.leader);

export function fork(r: Reader): Cheat {
  const [a, b] = [readHeader(r), readHeader(r)];
  return inEpochOf(a, (cluster) => {
    const [digestA, digestB] = [cluster.headerDigest(a), cluster.headerDigest(b)];
    const twins = a.index === b.index && digestA.compare(digestB) < 0;
    const orphan = b.index === a.index + 1n && !b.prev.equals(digestA);
    must(oneLog(a, b) && (twins || orphan), "no-cheat", "the two headers are no fork");
    must(cluster.headerSigned(a) && cluster.headerSigned(b), "unsigned", "no coordinator signed both headers");
    const detail = twins
      ? `two batches have the index ${a.index}`
      : `batch ${b.index} follows another batch ${a.index}`;
    return { charge: "fork", header: a, detail };
  });
}

export function badDelivery(r: Reader): Cheat {
  const { header, certificate, path, span, encoded } = r.encoded(() => ({
    header: readHeader(r),
    certificate: readCertificate(r),
    path: readPath(r),
    // Kept as one span until the signature verifies: 64 MiB of empty parts would take 2 GB as buffers.
    span: r.encoded(() => ({ count: r.list(() => r.bytes().length).length })).encoded,
  }));
  const [signedPath, signature] = [readPath(r), r.sig()];
  return inEpochOf(header, (cluster) => {
    const root = climb(leaf(encoded), signedPath);
    const signedIn = (version: number) =>
      verifies(header.leader, digest(version, "deliveries", cluster.id, root), signature);
    const earlier = signedIn(2);
    const signed = earlier || signedIn(3);
    must(cluster.coordinator(header.leader) && signed, "unsigned", "no coordinator signed the delivery");
    // The accused chooses its header's number, so a high one excuses nothing.
    const rules = Math.min(header.rules, earlier ? 4 : cluster.rules);

    const raw = decode(span, (r) => r.list(() => r.bytes()));
    const parts = raw
      .map((part) => attempt(() => decode(part, readPart)))
      .filter((p): p is Part => !(p instanceof Refusal));
    const record = parts.flatMap((part) => part.grants)[0]?.content.name;
    const last = parts.at(-1);
    const known = parts.every((part) => part.leastRules <= rules);
    const whole = last && known && parts.length === raw.length && !firstBreak(parts, continues);
    if (!whole || !climb(last.hash, path).equals(header.root)) return { charge: "false-delivery", header, record };

    const fault = entryFault(parts);
    if (fault) return { ...fault, header };
    const uncertified = certificate.signers.length > 0 && !cluster.certifiesHeader(certificate, header);
    must(uncertified, "no-cheat", "nothing is wrong with the delivery");
    return { charge: "false-certificate", header, record };
  });
}

function entryFault(parts: Part[]): Fault | undefined {
  for (const { item, content } of parts.flatMap((part) => part.grants)) {
    const result = attempt(() => checkItem(item, content));
    if (result instanceof Refusal) return grantFault(result, content.name);
  }
  return undefined;
}

export function badBatch(r: Reader): Cheat {
  const batch = readBatch(r);
  return inEpochOf(batch.header, (cluster) => {
    const fault = bodyFault(cluster, batch.header, signedBody(cluster, batch));
    must(fault, "no-cheat", "nothing is wrong with the batch's body");
    return { ...fault, header: batch.header };
  });
}

export function badGrant(r: Reader): Cheat {
  const [batch, before, name, value] = [readBatch(r), readEntry(r), r.bytes(1, 256), r.hash()];
  return inEpochOf(batch.header, (cluster) => {
    const { grants } = signedBody(cluster, batch);
    must(sha256(value, name).equals(before.after.content), "unsigned", "the entry is not one of that record");
    const hash = entryHash(before);
    const refusal = grants
      .filter(({ prev, step }) => isGrant(step) && prev.equals(hash))
      .map(({ step }) => attempt(() => judge(before.after, step)))
      .find((result) => result instanceof Refusal);
    must(refusal, "no-cheat", "the batch makes no false grant after that entry");
    return { ...grantFault(refusal, name), header: batch.header };
  });
}

export function rivalProposals(r: Reader): Cheat {
  const [a, b] = [readProposal(r), readProposal(r)];
  return inEpoch(a.epoch, (cluster) => {
    const ascend = cluster.digest("proposal", a.encoded).compare(cluster.digest("proposal", b.encoded)) < 0;
    must(oneLog(a, b) && a.index === b.index && ascend, "no-cheat", "the two proposals are no fork");
    const signed = cluster.headerSigned(a, "proposal") && cluster.headerSigned(b, "proposal");
    must(signed, "unsigned", "no coordinator signed both proposals");
    return { charge: "fork", header: a, detail: `two proposals have the index ${a.index}` };
  });
}

export function misfit(r: Reader): Cheat {
  const [header, proposal] = [readHeader(r), readProposal(r)];
  const outline = r.flag() ? { frames: r.hash(), ...decode(r.bytes(), readRest) } : undefined;
  return inEpoch(header.epoch, (cluster) => {
    const twins = proposal.index === header.index;
    const alike =
      proposal.fileVersion === header.fileVersion &&
      proposal.rules === header.rules &&
      proposal.prev.equals(header.prev);
    const orphan = proposal.index === header.index + 1n && !proposal.prev.equals(cluster.headerDigest(header));
    const differ = outline
      ? twins && alike && !sha256(outline.frames, outline.ungranted).equals(proposal.body)
      : (twins && !alike) || orphan;
    must(oneLog(header, proposal) && differ, "no-cheat", "the header and the proposal are no fork");
    const named = !outline || sha256(outline.frames, outline.restHash).equals(header.body);
    const signed = cluster.headerSigned(header) && cluster.headerSigned(proposal, "proposal");
    must(named && signed, "unsigned", "no coordinator signed both the header and the proposal");
    return { charge: "fork", header, detail: `proposal ${proposal.index} contradicts batch ${header.index}` };
  });
}

export function badProposal(r: Reader): Cheat {
  const proposed = { header: readProposal(r), body: readEncodedBody(r) };
  return inEpoch(proposed.header.epoch, (cluster) => {
    const body = signedBody(cluster, proposed, "proposal");
    must(body.grants.length === 0, "unsigned", "a proposal names no body with grants");
    const fault = bodyFault(cluster, proposed.header, body);
    must(fault, "no-cheat", "nothing is wrong with the proposal's body");
    return { ...fault, header: proposed.header };
  });
}

export function twoParts(r: Reader): Cheat {
  const [a, b] = [readSignedPart(r), readSignedPart(r)];
  return inEpoch(a.header.epoch, (cluster) => {
    const rivals = a.stamp.session.equals(b.stamp.session) && a.stamp.seq === b.stamp.seq;
    must(oneLog(a.header, b.header) && rivals && a.hash.compare(b.hash) < 0, "no-cheat", "the two parts are no rivals");
    const signed = [a, b].every((part) => part.underRoot && cluster.headerSigned(part.header));
    must(signed, "unsigned", "no coordinator signed both parts");
    return { charge: "false-receipt", header: a.header, detail: `two parts have the number ${a.stamp.seq}` };
  });
}

function readSignedPart(r: Reader) {
  const hops = r.list(() => chained(readStamp(r), r.hash()), 1);
  const [first, last] = [hops[0] as Chained, hops.at(-1) as Chained];
  const [path, header] = [readPath(r), readHeader(r)];
  return { ...first, header, underRoot: !firstBreak(hops, continues) && climb(last.hash, path).equals(header.root) };
}

const readEncodedBody = (r: Reader) => r.bytes(0, 12 << 20);
const readBatch = (r: Reader) => ({ header: readHeader(r), body: readEncodedBody(r) });

function signedBody(cluster: Cluster, batch: { header: Signed; body: Buffer }, domain?: "proposal"): Body {
  const body = attempt(() => decode(batch.body, readBody));
  const named = !(body instanceof Refusal) && body.hash.equals(batch.header.body);
  must(named && cluster.headerSigned(batch.header, domain), "unsigned", "no coordinator signed the batch");
  return body;
}

const grantCharges: Record<string, Charge> = {
  jumped: "jumped-queue",
  "passed-over": "passed-over",
  conflict: "conflict",
  value: "stale-value",
};

const grantFault = (refusal: Refusal, record: Buffer): Fault => ({
  charge: grantCharges[refusal.failure] ?? "false-entry",
  record,
  detail: refusal.message,
});
