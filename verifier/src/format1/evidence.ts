// A piece of evidence and its verdict, with the two forms that rest on somebody's word: findings and reports.

import type { Cluster, Header, Node } from "../cluster.js";
import { ascend, decode, hex, int, must, type Read, type Reader, sessionName } from "../reader.js";
import { chargeNumbered, charges, type Fault } from "./charges.js";
import { badBatch, badDelivery, badGrant, type Cheat, fork } from "./cheats.js";
import { readHeader } from "./header.js";

export const evidenceMagic = "lockledger/1/evidence\n";

type Check = (cluster: Cluster) => Verdict;

const forms: Read<Check>[] = [...[fork, badDelivery, badBatch, badGrant].map(proof), finding, report];

/** Returns what the evidence shows, or refuses it. */
export function checkEvidence(cluster: Cluster, input: Buffer): Verdict {
  const { id, check } = decode(input, (r) => {
    r.literal(evidenceMagic);
    return { id: r.hash(), check: (forms[r.u8(1, 6) - 1] as Read<Check>)(r) };
  });
  must(id.equals(cluster.id), "cluster", "the evidence is from another cluster");
  return check(cluster.inFormat(1));
}

function proof(read: Read<Cheat>): Read<Check> {
  return (r) => {
    const cheat = read(r);
    return (cluster) => {
      const fault = cheat(cluster);
      const { shard, epoch, leader } = fault.header;
      const claim = { charge: fault.charge, shard, epoch, accused: leader };
      const signers = [accusedOf(cluster, claim).name];
      return verdict(cluster, claim, fault, { kind: "proof", deposes: true, signers });
    };
  };
}

function finding(r: Reader): Check {
  const claim = readClaim(r, 1, 8);
  const testimonies = r.list(() => r.signed(() => ({ witness: r.u8(), account: readAccount(r) })), 1);
  return (cluster) => {
    accusedOf(cluster, claim);
    must(
      ascend(testimonies, (t) => t.witness),
      "unsigned",
      "the witnesses repeat or are out of order",
    );
    const signers = testimonies.map(({ witness, account, encoded, signature }) => {
      const signed = cluster.witnessSigned(claim.shard, witness, "finding", signature, encodeClaim(claim), encoded);
      must(signed && bearsOn(cluster, account, claim), "unsigned", `witness ${witness} did not testify to this`);
      return cluster.shards[claim.shard]?.[witness]?.name as string;
    });
    const deposes = signers.length >= cluster.quorum(claim.shard);
    return verdict(cluster, claim, testimonies[0]?.account as Account, { kind: "finding", deposes, signers });
  };
}

function report(r: Reader): Check {
  const { claim, worker, role, enrolment, account, encoded, signature } = r.signed(() => ({
    claim: readClaim(r, 32, 36),
    worker: r.key(),
    role: r.u8(1, 3),
    enrolment: r.sig(),
    account: readAccount(r),
    received: r.bytes(0, 64 << 10),
  }));
  return (cluster) => {
    const signed =
      cluster.enrolled(worker, Buffer.of(role), enrolment) && cluster.signed(worker, "report", signature, encoded);
    must(signed && bearsOn(cluster, account, claim), "unsigned", "no enrolled client reported this");
    return verdict(cluster, claim, account, { kind: "report", deposes: false, signers: [hex(worker)] }, worker);
  };
}

const readClaim = (r: Reader, min: number, max: number) => ({
  charge: chargeNumbered(r.u8(min, max)),
  shard: r.u16(),
  epoch: r.u64(),
  accused: r.key(),
});
type Claim = ReturnType<typeof readClaim>;

const encodeClaim = (c: Claim) =>
  Buffer.concat([int(1, charges[c.charge][0]), int(2, c.shard), int(8, c.epoch), c.accused]);

function readAccount(r: Reader) {
  const [header, session, number, record, delay] = [r.optional(readHeader), r.u64(), r.u64(), r.bytes(0, 256), r.i64()];
  const particulars = [
    session && `session ${sessionName(session)}`,
    number && `number ${number}`,
    delay && `${Number(delay) / 1e6} ms`,
  ];
  return { header, record, detail: particulars.filter(Boolean).join(", ") };
}
type Account = ReturnType<typeof readAccount>;

const bearsOn = (cluster: Cluster, { header }: Account, claim: Claim): boolean =>
  !header ||
  (header.shard === claim.shard &&
    header.epoch === claim.epoch &&
    header.leader.equals(claim.accused) &&
    cluster.headerSigned(header));

function accusedOf(cluster: Cluster, claim: Claim): Node {
  const node = cluster.coordinator(claim.accused);
  must(node && claim.shard < cluster.shards.length, "stranger", "the cluster has no such coordinator or shard");
  return node;
}

function verdict(
  cluster: Cluster,
  claim: Claim,
  { header, record, detail = "" }: Omit<Fault, "charge"> & { header?: Header },
  basis: { kind: "proof" | "finding" | "report"; deposes: boolean; signers: string[] },
  ...worker: Buffer[]
) {
  return {
    id: hex(cluster.digest("accusation", encodeClaim(claim), ...worker).subarray(0, 8)),
    ...basis,
    charge: claim.charge,
    shard: claim.shard,
    epoch: String(claim.epoch),
    key: hex(claim.accused),
    coordinator: accusedOf(cluster, claim).name,
    batch: String(header?.index ?? 0),
    record: record ? hex(record) : "",
    deed: charges[claim.charge][1] as string,
    detail,
  };
}
type Verdict = ReturnType<typeof verdict>;
