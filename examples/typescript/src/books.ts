// What an archive's book says about the past.

import { type Commit, commitOf, type Page } from "./changes.js";

/** A past commit: a statement's line, which has one write, or a job. It is partial if the book lacks another shard's part. */
export interface Booked extends Omit<Commit, "cursor"> {
  /** In RFC 3339. If the time is in doubt, it is the earliest, or undefined if that is unknown, and latest is set. */
  time: string | undefined;
  latest: string | undefined;
}

/** What became of an id. */
export interface Job extends Booked {
  /** "done", "refused", "called off", "failed" or "called off or marked as done". */
  ending: string;
  /** Any uses of the id from before the cluster forgot it, oldest first. */
  earlier: Job[];
}

/** A Booked of a reply. */
export interface Entry {
  time?: string;
  latest?: string;
  commit: Page["commits"][number];
  ending: string;
  proof?: string;
}

/** Reads a line. */
export function bookedOf({ time, latest, commit }: Entry): Booked {
  const { cursor: _, ...rest } = commitOf(commit);
  return { time, latest, ...rest };
}

/** Reads a job. */
export const jobOf = (job: Entry, earlier: Entry[] = []): Job => ({
  ...bookedOf(job),
  ending: job.ending,
  earlier: earlier.map((use) => jobOf(use)),
});
