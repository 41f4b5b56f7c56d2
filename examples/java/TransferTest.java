import com.google.protobuf.Timestamp;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import lockledger.v1.AgentGrpc.AgentBlockingStub;
import lockledger.v1.AgentOuterClass.ApplyRequest;
import lockledger.v1.AgentOuterClass.CallOffRequest;
import lockledger.v1.AgentOuterClass.Change;
import lockledger.v1.AgentOuterClass.GetRequest;

/** Checks each outcome, and the balances after it, against a real agent: TransferTest ADDRESS TOKEN_FILE AGENT_PID. */
public final class TransferTest {
  private static final Instant ISSUED = Instant.ofEpochSecond(Instant.now().getEpochSecond());
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static AgentBlockingStub agent;

  private TransferTest() {}

  public static void main(String[] args) throws Exception {
    ManagedChannel channel = ManagedChannelBuilder.forTarget(args[0]).usePlaintext().build();
    agent = Transfer.agent(channel, Files.readString(Path.of(args[1])).strip());
    agent.apply(ApplyRequest.newBuilder()
        .addChanges(Change.newBuilder().setName("a").setText("100"))
        .addChanges(Change.newBuilder().setName("b").setText("0"))
        .build());

    expect("POSTED", 10, pay("first", 10), agent);
    expect("POSTED", 10, pay("first", 10), agent);
    expect("NOT_WRITTEN", 10, pay("first", 11), agent);
    expect("REFUSED", 10, pay("overdraft", 91), agent);
    expect("REFUSED", 10, new Transfer("no-payee", ISSUED, "a", "nobody", 10), agent);
    expect("NOT_WRITTEN", 10, new Transfer("future", ISSUED.plusSeconds(3600), "a", "b", 10), agent);
    expect("NOT_WRITTEN", 10, pay("wrong-token", 10), Transfer.agent(channel, "wrong"));
    var date = Timestamp.newBuilder().setSeconds(ISSUED.getEpochSecond());
    agent.callOff(CallOffRequest.newBuilder().setOnce("off").setIssued(date).build());
    expect("REFUSED", 10, pay("off", 10), agent);

    // The agent saves each of these transfers, but the caller hears something else.
    var lost = Status.UNAVAILABLE.asRuntimeException();
    var stopping = unwritten(Status.UNAVAILABLE, "");
    expect("POSTED", 20, pay("lost-once", 10), hearing(lost));
    expect("POSTED", 30, pay("repeated", 10), hearing(stopping));
    expect("UNKNOWN", 40, pay("lost-then-down", 10), hearing(lost, stopping, stopping, stopping));
    expect("POSTED", 40, pay("lost-then-down", 10), agent);
    var denied = unwritten(Status.PERMISSION_DENIED, "");
    expect("UNKNOWN", 50, pay("lost-then-denied", 10), hearing(Status.RESOURCE_EXHAUSTED.asRuntimeException(), denied));
    expect("CHECK_RECORDS", 60, pay("lost-then-old", 10), hearing(lost, unwritten(Status.DEADLINE_EXCEEDED, "too-old")));

    // Here the library's own deadline passes, while the tries lie in a paused agent's socket.
    signal("STOP", args[2]);
    Transfer.Result paused = pay("paused", 10).post(agent, Duration.ofMillis(200));
    signal("CONT", args[2]);
    same("paused", "UNKNOWN", paused.outcome().name());
    expect("POSTED", 70, pay("paused", 10), agent);
    channel.shutdownNow();
  }

  private static Transfer pay(String id, long amount) {
    return new Transfer(id, ISSUED, "a", "b", amount);
  }

  /** Posts a transfer, and checks its outcome and how much has moved from a to b in all. */
  private static void expect(String outcome, int moved, Transfer transfer, AgentBlockingStub through) throws Exception {
    Transfer.Result result = transfer.post(through, PATIENCE);
    same(transfer.id() + ", " + result.detail(), outcome, result.outcome().name());
    var records = agent.get(GetRequest.newBuilder().addNames("a").addNames("b").setText(true).build()).getRecordsMap();
    same(transfer.id(), (100 - moved) + " " + moved, records.get("a").getText() + " " + records.get("b").getText());
  }

  private static void same(String what, String want, String got) {
    if (!got.equals(want)) {
      throw new AssertionError(what + ": got " + got + ", want " + want);
    }
  }

  private static void signal(String name, String pid) throws Exception {
    same("kill", "0", String.valueOf(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor()));
  }

  private static StatusRuntimeException unwritten(Status status, String reason) {
    Metadata trailers = new Metadata();
    trailers.put(Transfer.WRITTEN, "no");
    trailers.put(Transfer.REASON, reason);
    return status.asRuntimeException(trailers);
  }

  /** Returns a stub whose calls reach the agent, but whose first replies are replaced by these errors. */
  private static AgentBlockingStub hearing(StatusRuntimeException... errors) {
    var left = List.of(errors).iterator();
    return agent.withInterceptors(new ClientInterceptor() {
      @Override
      public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        ClientCall<Q, R> call = next.newCall(method, options);
        return left.hasNext() ? failing(call, left.next()) : call;
      }
    });
  }

  private static <Q, R> ClientCall<Q, R> failing(ClientCall<Q, R> call, StatusRuntimeException error) {
    return new SimpleForwardingClientCall<>(call) {
      @Override
      public void start(Listener<R> caller, Metadata headers) {
        super.start(new Listener<>() {
          @Override
          public void onClose(Status status, Metadata trailers) {
            caller.onClose(error.getStatus(), error.getTrailers());
          }
        }, headers);
      }
    };
  }
}
