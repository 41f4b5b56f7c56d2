// A piece of evidence and its verdict, with the forms that rest on somebody's word: findings, reports, delay records and overtakings.
import { chargeNumbered, charges, type Fault } from "./charges.js";
import {
  badBatch,
  badDelivery,
  badGrant,
  badProposal,
  type Cheat,
  fork,
  misfit,
  rivalProposals,
  twoParts,
} from "./cheats.js";
import { type Cluster, inEpoch, inEpochOf, readHeader, type Signed } from "./cluster.js";
import { zeroHash } from "./crypto.js";
import { readExcerpt, sessionOf } from "./frame.js";
import { drawsWrite } from "./lock.js";
import { checkUnder, readShown } from "./proof.js";
import {
  ascend,
  attempt,
  decode,
  hex,
  int,
  isZero,
  must,
  type Read,
  type Reader,
  Refusal,
  sessionName,
} from "./reader.js";
import { readClientRole } from "./role.js";

export const evidenceMagic = "lockledger/2/evidence\n";

type Check = (cluster: Cluster) => Verdict;

const forms: Read<Check>[] = [
  ...[fork, badDelivery, badBatch, badGrant].map(proof),
  finding,
  report,
  delayRecord,
  ...[rivalProposals, misfit, badProposal, twoParts].map(proof),
  overtaking,
];

/** Returns what the evidence shows, or refuses it. */
export function checkEvidence(cluster: Cluster, input: Buffer): Verdict {
  const { id, check } = decode(input, (r) => {
    r.literal(evidenceMagic);
    return { id: r.hash(), check: (forms[r.u8(1, forms.length) - 1] as Read<Check>)(r) };
  });
  must(id.equals(cluster.id), "cluster", "the evidence is from another cluster");
  return check(cluster);
}

function proof(read: Read<Cheat>): Read<Check> {
  return (r) => {
    const cheat = read(r);
    return (cluster) => {
      const fault = cheat(cluster);
      const { shard, epoch, leader } = fault.header;
      const accusation = { charge: fault.charge, shard, epoch, accused: leader };
      // The newest file may no longer list the accused.
      return inEpochOf(fault.header, (then) =>
        verdict(then, accusation, fault, { kind: "proof", deposes: true, signers: [accusedOf(then, accusation)] }),
      )(cluster);
    };
  };
}

function finding(r: Reader): Check {
  const accusation = readAccusation(r, 1, 7);
  const testimonies = r.list(() => r.signed(() => ({ witness: r.u8(), particulars: readParticulars(r) })), 1);
  return inEpoch(accusation.epoch, (cluster) => {
    accusedOf(cluster, accusation);
    must(
      ascend(testimonies, (t) => t.witness),
      "unsigned",
      "the witnesses repeat or are out of order",
    );
    const signers = testimonies.map(({ witness, particulars, encoded, signature }) => {
      const signed = cluster.witnessSigned(
        accusation.shard,
        witness,
        "finding",
        signature,
        encodeAccusation(accusation),
        encoded,
      );
      must(
        signed && bearsOn(cluster, particulars, accusation),
        "unsigned",
        `witness ${witness} did not testify to this`,
      );
      return cluster.shards[accusation.shard]?.[witness]?.name as string;
    });
    const deposes = signers.length >= cluster.quorum(accusation.shard);
    return verdict(cluster, accusation, testimonies[0]?.particulars as Particulars, {
      kind: "finding",
      deposes,
      signers,
    });
  });
}

function report(r: Reader): Check {
  const { accusation, worker, role, enrolment, particulars, encoded, signature } = r.signed(() => ({
    accusation: readAccusation(r, 32, 37),
    worker: r.key(),
    role: readClientRole(r),
    enrolment: r.sig(),
    particulars: readParticulars(r),
    received: r.bytes(0, 64 << 10),
  }));
  const rules = particulars.header ? particulars.header.rules : 2; // without a header, it may be that old
  return inEpochOf({ epoch: accusation.epoch, rules }, (cluster) => {
    const signed = cluster.enrolled(worker, role, enrolment) && cluster.signed(worker, "report", signature, encoded);
    must(signed && bearsOn(cluster, particulars, accusation), "unsigned", "no enrolled client reported this");
    return verdict(
      cluster,
      accusation,
      particulars,
      { kind: "report", deposes: false, signers: [hex(worker)] },
      worker,
    );
  });
}

const readOffer = (r: Reader) => ({
  opener: { short: r.u64(), key: r.key(), frame: r.hash() },
  frame: readExcerpt(r),
  at: r.i64(),
  firstPassed: r.u64(),
  lead: r.i64(),
});

function delayRecord(r: Reader): Check {
  const { accusation, witness, particulars, offer, encoded, signature } = r.signed(() => ({
    accusation: readAccusation(r, 40, 54),
    witness: r.u8(),
    particulars: readParticulars(r),
    offer: r.optional(readOffer),
  }));
  must(
    !!offer === charges[accusation.charge][0] <= 49,
    "malformed",
    "only a charge about a frame has an offer, and must",
  );
  must(particulars.delay >= 0n, "malformed", "the delay is below zero");
  const kind = accusation.charge === "false-bundle" ? "report" : "delay";
  return inEpoch(accusation.epoch, (cluster) => {
    const signed = cluster.witnessSigned(accusation.shard, witness, "delay", signature, encoded);
    must(signed && bearsOn(cluster, particulars, accusation), "unsigned", `witness ${witness} did not record this`);
    if (offer) {
      const { opener, frame } = offer;
      const sessions = [sessionOf(opener.short, opener.key, opener.frame), frame.session];
      const fits = sessions.every((s) => s.equals(particulars.session)) && frame.number === particulars.number;
      must(fits && frame.shard === accusation.shard, "unsigned", "the offer is of another frame");
      must(kind === "delay" || opener.key.equals(accusation.accused), "unsigned", "the bundle is another key's");
    }
    const id = [offer?.opener.key ?? zeroHash, int(1, witness), magnitude(particulars.delay)];
    const signers = [cluster.shards[accusation.shard]?.[witness]?.name as string];
    return verdict(cluster, accusation, particulars, { kind, deposes: false, signers }, ...id);
  });
}

function magnitude(nanoseconds: bigint): Buffer {
  const ms = nanoseconds / 1_000_000n;
  return int(1, ms ? ms.toString(2).length : 0);
}

function overtaking(r: Reader): Check {
  const { receipt, called, sent, answered, count, encoded, signature } = r.signed(() => ({
    receipt: readShown(r),
    called: r.i64(),
    sent: r.i64(),
    answered: r.i64(),
    count: r.u32(),
  }));
  must(0n <= called && called <= sent && sent <= answered, "malformed", "the times are out of order");
  must(count > 0, "malformed", "the count is zero");
  const { item, found, opener, header, certificate } = receipt;
  return inEpoch(header.epoch, (cluster) => {
    const session = attempt(() => checkUnder(receipt));
    must(!(session instanceof Refusal), "unsigned", "the receipt is not in the batch");
    must(cluster.certifiesHeader(certificate, header), "unsigned", "no quorum of witnesses certified the batch");
    must(cluster.signed(opener.key, "overtaking", signature, encoded), "unsigned", "the worker did not record this");
    const entered = item.after.latestSend;
    const latest = entered <= sent ? (item.before ?? item.after).latestSend : entered;
    const unbounded = latest > answered;
    const lead = (unbounded ? answered : latest) - called;
    must(drawsWrite(item) && lead > 0n, "no-cheat", "the entry is not the receipt of an overtaken write");
    const exact = !unbounded && latest !== sent && latest !== sent + 1n;
    const detail = `session ${sessionName(session)}, by ${exact ? "" : "up to "}${Number(lead) / 1e6} ms, the worst of ${count}`;
    return verdict(
      cluster,
      { charge: "overtaken-write", shard: header.shard, epoch: header.epoch, accused: zeroHash },
      { header, record: found.name, detail },
      { kind: "overtaking", deposes: false, signers: [hex(opener.key)] },
      ...[opener.key, int(8, answered / 1_000_000_000n), magnitude(lead), int(1, Number(exact))],
    );
  });
}

function readAccusation(r: Reader, min: number, max: number) {
  const charge = chargeNumbered(r.u8(min, max));
  must(charge, "malformed", "the charge is unknown");
  return { charge, shard: r.u16(), epoch: r.u64(), accused: r.key() };
}
type Accusation = ReturnType<typeof readAccusation>;

const encodeAccusation = (c: Accusation) =>
  Buffer.concat([int(1, charges[c.charge][0]), int(2, c.shard), int(8, c.epoch), c.accused]);

function readParticulars(r: Reader) {
  const [header, session, number, record, delay] = [
    r.optional(readHeader),
    r.session(),
    r.u64(),
    r.bytes(0, 256),
    r.i64(),
  ];
  const extras = [
    !isZero(session) && `session ${sessionName(session)}`,
    number && `number ${number}`,
    delay && `${Number(delay) / 1e6} ms`,
  ];
  return { header, session, number, record, delay, detail: extras.filter(Boolean).join(", ") };
}
type Particulars = ReturnType<typeof readParticulars>;

const bearsOn = (cluster: Cluster, { header }: Particulars, accusation: Accusation): boolean =>
  !header ||
  (header.shard === accusation.shard &&
    header.epoch === accusation.epoch &&
    header.leader.equals(accusation.accused) &&
    cluster.headerSigned(header));

/** The accused coordinator's name. A gateway or an agent has none, and an overtaking accuses nobody. */
function accusedOf(cluster: Cluster, accusation: Accusation): string {
  const node = cluster.coordinator(accusation.accused);
  const fits = !node === ["bad-gateway", "bad-agent", "false-bundle", "overtaken-write"].includes(accusation.charge);
  must(fits && accusation.shard < cluster.shards.length, "stranger", "the cluster has no such coordinator or shard");
  return node?.name ?? "";
}

function verdict(
  cluster: Cluster,
  accusation: Accusation,
  { header, record, detail = "" }: Omit<Fault, "charge"> & { header?: Signed },
  basis: { kind: "proof" | "finding" | "report" | "delay" | "overtaking"; deposes: boolean; signers: string[] },
  ...extras: Buffer[]
) {
  return {
    id: hex(cluster.digest("accusation", encodeAccusation(accusation), ...extras).subarray(0, 8)),
    ...basis,
    charge: accusation.charge,
    shard: accusation.shard,
    epoch: String(accusation.epoch),
    key: hex(accusation.accused),
    coordinator: accusedOf(cluster, accusation),
    batch: String(header?.index ?? 0),
    record: record ? hex(record) : "",
    deed: charges[accusation.charge][1] as string,
    detail,
  };
}
type Verdict = ReturnType<typeof verdict>;
