package lockledger;

import static lockledger.AgentException.Code.ALREADY_EXISTS;
import static lockledger.AgentException.Code.DEADLINE_EXCEEDED;
import static lockledger.AgentException.Code.FAILED_PRECONDITION;
import static lockledger.AgentException.Code.INVALID_ARGUMENT;
import static lockledger.AgentException.Code.OUT_OF_RANGE;
import static lockledger.AgentException.Code.PERMISSION_DENIED;
import static lockledger.AgentException.Code.RESOURCE_EXHAUSTED;
import static lockledger.AgentException.Code.UNAVAILABLE;
import static lockledger.AgentException.Code.UNKNOWN;

import java.util.Set;
import java.util.function.ToIntFunction;
import lockledger.checks.Bytes;
import lockledger.checks.Checked;
import lockledger.checks.Plan;
import lockledger.checks.Reader;
import lockledger.checks.Refusal;

/** Turns the answer to a call of some kind into its outcome, which only its proof decides. */
record Judge(Network network, Stream stream, int kind, Checked checked, Bytes nonce) {
  /** These codes and reasons say only that the agent has not served the call, which it can always bring about. */
  private static final Set<String> REFUSALS = Set.of("ABORTED/", "DEADLINE_EXCEEDED/overloaded", "INVALID_ARGUMENT/",
      "NOT_FOUND/", "OUT_OF_RANGE/", "PERMISSION_DENIED/", "RESOURCE_EXHAUSTED/", "UNAVAILABLE/frozen",
      "UNAVAILABLE/full", "UNAVAILABLE/stopping", "UNIMPLEMENTED/");

  /** Returns only if the call is done. */
  void require(Stream.Answer answer, ToIntFunction<Bytes> check) throws AgentException {
    AgentException said = null;
    int shown;
    try {
      var body = new Reader(answer.body());
      if (answer.failed()) {
        Wire.Failure failure = Wire.failure(answer.body());
        said = failure.error();
        body = new Reader(failure.proof());
      } else if (kind == Wire.ACQUIRE) {
        body.take(4); // validMs
      }
      shown = shownBy(body.rest(), check);
    } catch (Refusal refusal) {
      throw leave(refusal.getMessage(), refusal.failure.matches("file|later") ? null : answer.body());
    } catch (AgentException noHandOver) {
      throw leave(noHandOver.getMessage(), null);
    }
    if (said != null && (shown == Checked.UNPROVED || shown == Checked.DONE && !Wire.writes(kind))) {
      throw hearsay(said);
    }
    if (shown == Checked.UNPROVED) {
      // A shard that is down gives no proof.
      Bytes lie = Wire.writes(kind) && checked.spansShards() ? null : answer.body();
      throw leave("it says that the call is done, and its proof does not show that", lie);
    }
    if (kind == Wire.CALL_OFF && (shown == Checked.DONE || shown == Checked.REFUSED || shown == Checked.CALLED_OFF)) {
      return; // whatever the agent says of earlier runs, since the worker looks for those itself
    }
    if (shown != Checked.DONE) {
      throw proved(errorOf(shown));
    }
    if (checked.plan() != null && checked.plan().verdict() != Plan.DONE) {
      throw proved(errorOf(checked.plan()));
    }
  }

  /** Holds the agent to the order of two jobs of a line, whose answers it has proved. */
  void checkTurn(Checked before, Stream.Answer answer) throws AgentException {
    if (checked.passed(before)) {
      AgentException error = leave("it has run a job of a batch out of its turn", answer.body());
      error.outOfTurn = true;
      throw error;
    }
  }

  private static AgentException proved(AgentException error) {
    error.proved = true;
    return error;
  }

  private int shownBy(Bytes proof, ToIntFunction<Bytes> check) throws AgentException {
    while (true) {
      try {
        return check.applyAsInt(proof);
      } catch (Refusal refusal) {
        if (refusal.behind < 0) {
          throw refusal;
        }
        network.follow(stream, refusal.behind);
      }
    }
  }

  /** Sends later calls to another agent, and keeps the evidence of a lie. */
  private AgentException leave(String what, Bytes lie) {
    stream.retired = true;
    String why = "the agent at " + stream.address + " has given no true answer: " + what;
    if (lie != null) {
      stream.shunned = true;
      why += "; " + network.profile.report(stream.peer, checked, Bytes.join(nonce, lie));
      Profile.LOG.log(System.Logger.Level.WARNING, why);
    }
    return AgentException.unanswered(Wire.writes(kind), why);
  }

  /** Returns an error that says nothing of a write, an id, a condition or a busy record. */
  private AgentException hearsay(AgentException said) {
    String why = "the agent says, with no proof: " + said.getMessage();
    if (Wire.writes(kind) || !REFUSALS.contains(said.code() + "/" + said.reason())) {
      return new AgentException(Wire.writes(kind) ? UNKNOWN : UNAVAILABLE, why);
    }
    var error = new AgentException(said.code(), said.reason(), why);
    error.movable = said.reason().equals("stopping");
    return error;
  }

  /** Returns the error for a call that the cluster would refuse. */
  static AgentException errorOf(Refusal refusal) {
    return new AgentException(
        refusal.failure.equals("too-large") ? RESOURCE_EXHAUSTED : INVALID_ARGUMENT, refusal.getMessage());
  }

  private static AgentException errorOf(int answer) {
    return switch (answer) {
      case 2, 5 -> new AgentException(FAILED_PRECONDITION, "busy", "a record is busy");
      case 8 -> new AgentException(ALREADY_EXISTS, "a job with this id has been committed");
      case 9 -> new AgentException(FAILED_PRECONDITION, "condition", "a condition has refused the job with this id");
      case 10 -> new AgentException(INVALID_ARGUMENT, "id-reused", "this id has been used for another job");
      case 12 -> new AgentException(RESOURCE_EXHAUSTED, "the request is too large");
      case 13, 23, 24 -> new AgentException(OUT_OF_RANGE, "the shard is full");
      case 14 -> new AgentException(FAILED_PRECONDITION, "called-off", "the job has been called off");
      case 15 -> new AgentException(FAILED_PRECONDITION, "job-failed", "the job has been marked as failed");
      case 16 -> new AgentException(DEADLINE_EXCEEDED, "too-old", "the job is older than the cluster remembers");
      case 17 -> new AgentException(OUT_OF_RANGE, "too-early", "the job's date is over a minute ahead");
      case 19 -> new AgentException(UNAVAILABLE, "frozen", "the cluster is frozen");
      default -> new AgentException(PERMISSION_DENIED, "the agent's credential does not allow it");
    };
  }

  private static AgentException errorOf(Plan plan) {
    String name = '"' + plan.stoppedBy().toString() + "\" ";
    return switch (plan.verdict()) {
      case Plan.MISSING -> new AgentException(FAILED_PRECONDITION, "condition", name + "has no value");
      case Plan.OTHER_VERSION -> new AgentException(FAILED_PRECONDITION, "condition", name + "is at another version");
      case Plan.BELOW_FLOOR -> new AgentException(FAILED_PRECONDITION, "condition", name + "would be below its floor");
      case Plan.NOT_A_NUMBER -> new AgentException(INVALID_ARGUMENT, name + "is not a decimal 64-bit integer");
      default -> new AgentException(INVALID_ARGUMENT, name + "would overflow 64 bits");
    };
  }
}
