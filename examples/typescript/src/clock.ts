// The clock that measures leases and deadlines.

import { uptime } from "node:os";

let slept = Number.NEGATIVE_INFINITY;

/** Milliseconds that run on while the machine sleeps, as leases do. The uptime counts that, but is too coarse alone. */
export function now(): number {
  const up = uptime() * 1000;
  const awake = performance.now();
  slept = Math.max(slept, up - awake);
  return awake + slept;
}
