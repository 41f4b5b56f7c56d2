import com.google.protobuf.Timestamp;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import lockledger.v1.AgentGrpc;
import lockledger.v1.AgentGrpc.AgentBlockingStub;
import lockledger.v1.AgentOuterClass.ApplyRequest;
import lockledger.v1.AgentOuterClass.Change;

/** A transfer that is posted at most once. Its id and its date must be the same in every delivery. */
public record Transfer(String id, Instant issued, String payer, String payee, long amount) {
  /** What became of a transfer. */
  public enum Outcome {
    /** The money has moved, in this delivery or an earlier one. */
    POSTED,
    /** The payer lacks the money, the payee does not exist or the job was called off. It never moves under this id. */
    REFUSED,
    /** This delivery wrote nothing. Mend the cause, and deliver the transfer again. */
    NOT_WRITTEN,
    /** The money may have moved, or may yet. Deliver the transfer again, with the same id and date. */
    UNKNOWN,
    /** The cluster cannot tell whether the money has moved. Look in your own records. */
    CHECK_RECORDS
  }

  /** An outcome, and its cause for people to read. */
  public record Result(Outcome outcome, String detail) {}

  static final Metadata.Key<String> WRITTEN = key("lockledger-written");
  static final Metadata.Key<String> REASON = key("lockledger-reason");
  private static final int TRIES = 4;

  public Transfer {
    if (id.isEmpty() || payer.equals(payee) || amount <= 0) {
      throw new IllegalArgumentException("a transfer needs an id, two accounts and an amount above zero");
    }
  }

  /** Posts the transfer. It tries a few times, and gives each try the timeout. */
  public Result post(AgentBlockingStub agent, Duration timeout) throws InterruptedException {
    boolean mayBeSaved = false;
    for (int tries = 1; ; tries++) {
      StatusRuntimeException error;
      try {
        agent.withDeadlineAfter(timeout.toMillis(), TimeUnit.MILLISECONDS).apply(request());
        return new Result(Outcome.POSTED, "saved");
      } catch (StatusRuntimeException e) {
        error = e;
      }
      Outcome outcome = outcomeOf(error);
      mayBeSaved |= outcome == Outcome.UNKNOWN;
      boolean worthRepeating = outcome == Outcome.UNKNOWN || (outcome == Outcome.NOT_WRITTEN && mayPass(error));
      if (!worthRepeating || tries == TRIES) {
        // A try that wrote nothing says nothing about the tries before it.
        return new Result(outcome == Outcome.NOT_WRITTEN && mayBeSaved ? Outcome.UNKNOWN : outcome, error.getMessage());
      }
      Thread.sleep(100L << tries);
    }
  }

  private ApplyRequest request() {
    return ApplyRequest.newBuilder()
        .setOnce(id)
        .setIssued(Timestamp.newBuilder().setSeconds(issued.getEpochSecond()).setNanos(issued.getNano()))
        .addChanges(Change.newBuilder().setName(payer).setAdd(-amount).setAtLeast(0))
        .addChanges(Change.newBuilder().setName(payee).setAdd(amount).setIfExists(true))
        .build();
  }

  /** Says what one failed try shows. */
  private static Outcome outcomeOf(StatusRuntimeException error) {
    Metadata trailers = error.getTrailers();
    // The gRPC library makes codes of its own, also for a write that is saved. Only the agent sets this trailer.
    if (trailers == null || !"no".equals(trailers.get(WRITTEN))) {
      return Outcome.UNKNOWN;
    }
    if (error.getStatus().getCode() == Status.Code.ALREADY_EXISTS) {
      return Outcome.POSTED;
    }
    return switch (String.valueOf(trailers.get(REASON))) {
      case "condition", "called-off" -> Outcome.REFUSED;
      case "too-old", "job-failed" -> Outcome.CHECK_RECORDS;
      default -> Outcome.NOT_WRITTEN;
    };
  }

  private static boolean mayPass(StatusRuntimeException error) {
    return switch (error.getStatus().getCode()) {
      case UNAVAILABLE, ABORTED, DEADLINE_EXCEEDED -> true;
      default -> false;
    };
  }

  /** Returns a stub that sends the agent's token with each call. */
  public static AgentBlockingStub agent(ManagedChannel channel, String token) {
    Metadata headers = new Metadata();
    headers.put(key("authorization"), "Bearer " + token);
    return AgentGrpc.newBlockingStub(channel).withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static Metadata.Key<String> key(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  public static void main(String[] args) throws InterruptedException {
    if (args.length != 7) {
      System.err.println("usage: Transfer ADDRESS TOKEN_FILE ID ISSUED FROM TO AMOUNT");
      System.exit(2);
    }
    try {
      var transfer = new Transfer(args[2], Instant.parse(args[3]), args[4], args[5], Long.parseLong(args[6]));
      String token = Files.readString(Path.of(args[1])).strip();
      ManagedChannel channel = ManagedChannelBuilder.forTarget(args[0]).usePlaintext().build();
      Result result = transfer.post(agent(channel, token), Duration.ofSeconds(10));
      System.out.println(transfer.id() + " " + result.outcome() + " (" + result.detail() + ")");
      System.exit(result.outcome() == Outcome.POSTED ? 0 : 1);
    } catch (IllegalArgumentException | DateTimeParseException | IOException e) {
      System.err.println(e);
      System.exit(2);
    }
  }
}
