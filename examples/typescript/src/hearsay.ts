// Turns a failure that a peer on the network has not proved into an error. See docs/checks.md.

import { AgentError } from "./errors.js";
import { type Call, Elsewhere } from "./stream.js";
import { kinds } from "./wire.js";

/** These codes and reasons say only that the agent has not served the call, which it is always free to bring about. */
const refusals = [
  ...["aborted/", "deadline_exceeded/overloaded", "invalid_argument/", "not_found/", "out_of_range/"],
  ...["permission_denied/", "resource_exhausted/", "unavailable/frozen", "unavailable/full", "unavailable/stopping"],
  "unimplemented/",
];
const aboutThePast = ["failed_precondition/gap", "failed_precondition/no-job"];

/** Returns an error that says nothing of a write, an id, a condition or a busy record. */
export function hearsay({ code, reason, message }: AgentError, { request, hold }: Call): AgentError | Elsewhere {
  const [why, pair] = [`the agent says, with no proof: ${message}`, `${code}/${reason}`];
  if (request.writes) {
    return new AgentError("unknown", why);
  }
  if (!refusals.includes(pair) && !(aboutThePast.includes(pair) && request.kind === kinds.Other)) {
    return new AgentError("unavailable", why);
  }
  const error = new AgentError(code, why, { reason });
  return reason === "stopping" && !hold ? new Elsewhere(error) : error;
}
