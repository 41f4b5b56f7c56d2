import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import lockledger.Agent;
import lockledger.AgentException;
import lockledger.Batch;
import lockledger.Change;
import lockledger.Grant;
import lockledger.Locks;
import lockledger.Once;

/** The Java worker of ../README.md. */
final class Worker {
  private static final String REASONS = "busy|condition|called-off|job-failed|id-reused|too-old|too-early|may-have-run";
  private static final Map<String, Worker> CLIENTS = new ConcurrentHashMap<>();
  private static final Instant STARTED = Instant.now();

  private Agent opened;
  private Grant grant;
  private String record;

  public static void main(String[] args) {
    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> new Thread(() -> obey(line)).start());
  }

  private static void obey(String line) {
    String[] words = (line + "  ").split(" ", -1);
    String outcome;
    try {
      Worker client = CLIENTS.computeIfAbsent(words[0], name -> new Worker());
      outcome = client.run(Duration.ofMillis(Long.parseLong(words[1])), words[2], words[3], words[4]);
    } catch (AgentException e) {
      outcome = switch (e.code()) {
        case UNKNOWN -> "unknown";
        case ALREADY_EXISTS -> "already_exists";
        default -> e.reason().matches(REASONS) ? e.reason() : "unwritten";
      };
    } catch (Exception e) {
      outcome = e.toString().contains("left out") ? "incomplete" : e.toString();
    }
    System.out.println(words[0] + " " + outcome);
  }

  private synchronized String run(Duration timeout, String verb, String name, String other) throws Exception {
    if (verb.equals("open")) {
      opened = Agent.open(Path.of(name), other.split(",", -1));
    }
    Agent agent = opened.withTimeout(timeout).withRetryFor(Duration.ofMillis(verb.equals("update") ? 10 : 0));
    if (name.equals("cancelled")) {
      Thread.currentThread().interrupt();
    }
    switch (verb) {
      case "close" -> agent.close();
      case "get" -> agent.read(name);
      case "apply" -> agent.apply(Change.add(name, 1));
      case "flood" -> {
        var writes = new ArrayList<FutureTask<?>>();
        for (int n = 0; n < 600; n++) {
          Change change = Change.put(name + "/" + n, new byte[60_000]);
          writes.add(new FutureTask<>(() -> agent.apply(change)));
          new Thread(writes.get(n)).start();
        }
        for (FutureTask<?> write : writes) {
          write.get();
        }
      }
      case "call-off" -> agent.callOff(once(name));
      case "update" -> {
        String[] names = other.isEmpty() ? new String[] {name} : new String[] {name, name + "/second"};
        agent.update(Locks.exclusive(names).once(once(name)), held -> job(held, names, other));
      }
      case "batch" -> {
        try {
          agent.batch(Stream.of(name, other).map(n -> new Batch.Job(once(name + n), Change.add(n, 1))).toList());
        } catch (Batch.Stopped stopped) {
          throw (AgentException) stopped.getCause();
        }
      }
      case "acquire" -> {
        grant = agent.acquire(Locks.exclusive(name).once(once(name)));
        record = name;
      }
      case "commit" -> {
        grant.set(record, "1");
        grant.commit();
      }
      case "mark-done" -> grant.markDone();
      case "mark-failed" -> grant.markFailed();
      default -> {}
    }
    return verb.equals("lost") && !grant.isLost() ? "held" : "ok";
  }

  private static Void job(Grant held, String[] names, String how) {
    if (how.isEmpty() || how.equals("half")) {
      held.set(names[0], "1");
    } else if (how.equals("declines")) {
      Stream.of(names).forEach(held::keep);
    }
    return null;
  }

  private static Once once(String id) {
    return new Once(id, STARTED);
  }
}
