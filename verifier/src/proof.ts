// Grant proofs.
import { type Cluster, type Header, latestTimeOf, readCertificate, readHeader, timeOf } from "./cluster.js";
import { climb, readPath } from "./crypto.js";
import { sessionOf } from "./frame.js";
import { applied, checkContent, checkItem, entryHash, readContent, readItem, readValue, valueHash } from "./lock.js";
import { chained, continues, readItemPath, readStamp, readStanding } from "./part.js";
import { decode, firstBreak, hex, isZero, must, type Reader } from "./reader.js";

export const proofMagic = "lockledger/2/proof\n";

function readEntryShown(r: Reader) {
  const [item, found] = [readItem(r), readContent(r)];
  return { item, found, content: item.kind === applied ? { name: found.name, value: readValue(r) } : found };
}

/** Where a part is in its batch. */
export const readPlace = (r: Reader) => ({
  opener: { short: r.u64(), key: r.key(), frame: r.hash() },
  standing: readStanding(r),
  later: r.list(() => chained(readStamp(r), r.hash())),
  partPath: readPath(r),
});

export const readShown = (r: Reader) => ({
  ...readEntryShown(r),
  climbItems: readItemPath(r),
  ...readPlace(r),
  ...r.encoded(() => ({ header: readHeader(r), certificate: readCertificate(r) })),
});

function readProof(cluster: Cluster, input: Buffer) {
  const proof = decode(input, (r) => {
    r.literal(proofMagic);
    return { cluster: r.hash(), entries: r.list(readShown) };
  });
  must(proof.cluster.equals(cluster.id), "cluster", "the proof is from another cluster");
  must(proof.entries.length > 0, "empty", "the proof has no entry");
  return proof.entries;
}

/** Returns the entries that the proof shows to be in a certified log, or refuses it. */
export function checkProof(cluster: Cluster, input: Buffer) {
  const certified = new Set<string>(); // thousands of entries may be of one batch
  return readProof(cluster, input).map((shown) => checkShown(cluster, shown, certified));
}

/** Checks a proof, and returns all that it has of its first entry. */
export function shownIn(cluster: Cluster, input: Buffer): Shown {
  checkProof(cluster, input);
  return readProof(cluster, input)[0] as Shown;
}

export interface Proven {
  record: string;
  kind: number;
  mode: number;
  ticket: string;
  version: string;
  /** Null if the record has none. Format 1 has only the hash of what a commit wrote. */
  value: string | null;
  valueHash: string;
  /** The value that an entry of the kind `applied` replaced. */
  replaced?: string | null;
  session: string;
  op: string;
  /** The enrolled key that asked, which format 1 does not show. */
  key: string | null;
  /** The earliest and the latest time at which a signer saw the batch, by its own clock, in Unix nanoseconds. */
  time: string;
  latestTime: string;
  shard: number;
  epoch: string;
  batch: string;
  /** The entry may be of any earlier batch, so the batch and the times only bound its own. */
  orEarlier: boolean;
}

type Shown = ReturnType<typeof readShown>;

/** Returns the session of an entry that is under its header, or refuses it. */
export const checkUnder = (shown: Shown): Buffer =>
  checkPlace(shown, shown.climbItems(entryHash(shown.item)), shown.header);

/** The same for a part whose items have this root. */
export function checkPlace(place: ReturnType<typeof readPlace>, itemsRoot: Buffer, header: Header): Buffer {
  const { opener, standing, later, partPath } = place;
  const session = sessionOf(opener.short, opener.key, opener.frame);
  const part = chained({ session, ...standing }, itemsRoot);
  must(!firstBreak([part, ...later], continues), "chain", "the session's parts do not connect");
  must(climb((later.at(-1) ?? part).hash, partPath).equals(header.root), "root", "the entry is not in the batch");
  return session;
}

function checkCertified(cluster: Cluster, { header, certificate }: Shown): void {
  const file = cluster.at(header.epoch);
  const blanked = isZero(header.signature) && (isZero(header.leader) || file.coordinator(header.leader) !== undefined);
  must(blanked || file.headerSigned(header), "header", "no coordinator signed the batch");
  must(cluster.certifiesHeader(certificate, header), "certificate", "no quorum of witnesses certified the batch");
}

function checkShown(cluster: Cluster, shown: Shown, certified: Set<string>): Proven {
  const { item, found, content, opener, header, certificate } = shown;
  cluster.sets.get(header.epoch >> 32n)?.checkRules(); // before its hashes, which other rules may make in another way
  const session = checkUnder(shown);
  if (!certified.has(hex(shown.encoded))) checkCertified(cluster, shown);
  certified.add(hex(shown.encoded));
  checkItem(item, found);
  checkContent(item.after, content);
  return {
    record: hex(content.name),
    kind: item.kind,
    mode: item.mode,
    ticket: String(item.ticket),
    version: String(item.after.version),
    value: content.value ? hex(content.value) : null,
    valueHash: hex(valueHash(content)),
    ...(item.kind === applied && { replaced: found.value ? hex(found.value) : null }),
    session: hex(session),
    op: String(item.op),
    key: hex(opener.key),
    time: String(timeOf(certificate)),
    latestTime: String(latestTimeOf(certificate)),
    shard: header.shard,
    epoch: String(header.epoch),
    batch: String(header.index),
    orEarlier: shown.later.length > 0 || certificate.epoch !== header.epoch,
  };
}
