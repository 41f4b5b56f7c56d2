// The commits of the change feed.

/** A commit's change to one record. A name or value is bytes only if it is not UTF-8, and undefined is no value. */
export interface Written {
  name: string | Uint8Array;
  old: string | Uint8Array | undefined;
  new: string | Uint8Array | undefined;
  version: bigint;
}

/** What one commit has written under a prefix. `once` is the first of its ids, or empty. */
export interface Commit {
  cursor: string;
  once: string;
  ids: (string | Uint8Array)[];
  key: string;
  writes: Written[];
  /** Marks one part of a commit across shards that an altered client has made in separate steps. */
  partial: boolean;
}

/** How to read the feed. */
export interface ChangesOptions {
  /** End at the present, in place of waiting for new commits. */
  untilNow?: boolean;
  /** Also yield a commit with only a cursor, whenever the feed has moved on without any. */
  progress?: boolean;
  /** How long to try again if the agent cannot be reached. The default is a minute. */
  retryForMs?: number;
  signal?: AbortSignal;
}

type Value = { text?: string; bytes?: string };

/** The reply of Changes. */
export interface Page {
  commits: {
    cursor: string;
    once: string;
    ids: string[];
    binaryIds: string[];
    key: string;
    writes: { name: string; binaryName: string; old?: Value; new?: Value; version: string }[];
    partial: boolean;
  }[];
  cursor: string;
  done: boolean;
  loop: string;
}

/** A Written of a reply. */
export type RawWrite = Page["commits"][number]["writes"][number];

/** Reads one. */
export const writtenOf = (write: RawWrite): Written => ({
  name: write.name || decode(write.binaryName),
  old: contentOf(write.old),
  new: contentOf(write.new),
  version: BigInt(write.version),
});

/** Reads one of a reply's commits. */
export const commitOf = ({ cursor, once, ids, binaryIds, key, writes, partial }: Page["commits"][number]): Commit => ({
  cursor,
  once,
  ids: [...ids, ...binaryIds.map(decode)],
  key,
  writes: writes.map(writtenOf),
  partial,
});

/** Reads a page. With progress, a cursor beyond its last commit becomes a commit with no writes. */
export function commitsIn(page: Page, progress: boolean): Commit[] {
  const commits = page.commits.map(commitOf);
  if (progress && commits.at(-1)?.cursor !== page.cursor) {
    commits.push({ cursor: page.cursor, once: "", ids: [], key: "", writes: [], partial: false });
  }
  return commits;
}

const decode = (base64: string): Uint8Array => Buffer.from(base64, "base64");

/** Reads a Value or a Record of a reply. */
export const contentOf = (value: Value | undefined) => (value?.bytes === undefined ? value?.text : decode(value.bytes));
