// What a coordinator can be charged with: each charge's number, and what it says the coordinator did.
export const charges = {
  "wrong-result": [1, "signed entries other than those that the rules give"],
  "wrong-batch": [3, "sent a batch that cannot follow the log"],
  usurped: [7, "signed a header in an epoch that another leads"],
  "bad-reply": [32, "sent a reply that fails its checks"],
  "wrong-reply": [33, "sent a certified reply that does not fit the session's requests"],
  "kept-back": [34, "skipped one of the session's parts"],
  "void-receipt": [35, "gave a receipt that the certified log lacks"],
  "bad-gateway": [36, "passed on a reply that fails its checks"],
  "bad-agent": [37, "answered a call with a proof that fails its checks"],
  "false-bundle": [40, "carried a frame with a false signature"],
  "held-write": [48, "went on with later batches before it stamped an offered write"],
  "withheld-frame": [49, "left an offered frame unstamped"],
  "withheld-expiry": [50, "let a session keep its locks after a quorum had found it silent"],
  "withheld-outcome": [51, "left a parcel from another shard unstamped"],
  "withheld-room": [52, "left out a quorum's notices of their memory or disk"],
  "unknown-set": [54, "stamped a parcel under a cluster file that the witness did not know"],
  fork: [64, "signed two histories"],
  "jumped-queue": [65, "granted a ticket ahead of an earlier one"],
  "passed-over": [66, "granted a ticket only after a later one"],
  conflict: [67, "granted a ticket while a conflicting one held the lock"],
  "stale-value": [68, "served a value other than the current one"],
  "false-certificate": [69, "passed on a false certificate"],
  "false-entry": [70, "made an entry that breaks the lock rules"],
  "false-delivery": [71, "sent parts that are not those under its header"],
  reordered: [72, "stamped frames out of their signed order"],
  "forged-frame": [73, "stamped a frame that no enrolled client signed for this shard"],
  "forged-notice": [74, "stamped a false notice"],
  "forged-outcome": [75, "stamped a parcel that no other shard certified for this one"],
  "false-opening": [76, "opened an epoch without the seals for it"],
  "false-receipt": [77, "signed two different parts for one place in a session"],
  "overtaken-write": [96, "the log has, or may have, a later request ahead of a write"],
} as const;

export type Charge = keyof typeof charges;

export const chargeNumbered = (n: number) =>
  Object.entries(charges).find(([, [number]]) => number === n)?.[0] as Charge | undefined;

/** A cheat that a piece of evidence shows. */
export interface Fault {
  charge: Charge;
  record?: Buffer;
  /** Particulars, for a person to read. */
  detail?: string;
}
