import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import lockledger.*;

/** Makes the calls that its standard input asks for, with the Java library. See ../puppet.go. */
final class Puppet implements Runnable {
  private static final Duration LEASE = Duration.ofMillis(Long.parseLong(System.getenv("LEASE_MS")));
  private static final Map<String, Puppet> CALLS = new ConcurrentHashMap<>();

  private final String number;
  private final String verb;
  private final Agent agent;
  private final Once once;
  private final List<String> records;
  private final BlockingQueue<List<String>> orders = new LinkedBlockingQueue<>();

  /** Is what a job throws when it is told to fail. */
  private static final class Failure extends Exception {
    private static final long serialVersionUID = 1;
  }

  private Puppet(Agent shared, List<String> words) {
    number = words.get(0);
    verb = words.get(1);
    agent = words.get(2).equals("-") ? shared : shared.withTimeout(Duration.ofMillis(Long.parseLong(words.get(2))));
    once = words.get(3).equals("-") ? null : new Once(words.get(3), Instant.parse(words.get(4)));
    records = words.subList(5, words.size());
  }

  public static void main(String[] args) throws Exception {
    Agent agent = Agent.open();
    new BufferedReader(new InputStreamReader(System.in)).lines().map(line -> List.of(line.split(" "))).forEach(words -> {
      if (CALLS.containsKey(words.get(0))) {
        CALLS.get(words.get(0)).orders.add(words.subList(1, words.size()));
      } else {
        CALLS.put(words.get(0), new Puppet(agent, words));
        new Thread(CALLS.get(words.get(0))).start();
      }
    });
    System.exit(0);
  }

  @Override
  public void run() {
    try {
      say("ok " + make());
    } catch (AgentException e) {
      say("error " + e.code().name().toLowerCase() + " " + (e.reason().isEmpty() ? "-" : e.reason()) + " " + e.getMessage());
    } catch (Exception e) {
      say("error " + (e instanceof Failure ? "mine" : "other") + " - " + e);
    }
    CALLS.remove(number);
  }

  private void say(String words) {
    System.out.println(number + " " + words.replace('\n', ' '));
  }

  private String make() throws Exception {
    switch (verb) {
      case "read" -> {
        return shown(agent.read(records.toArray(String[]::new))::get);
      }
      case "peek" -> {
        Found found = agent.peek(records.get(0));
        return found.version() + ",-," + (found.text() == null ? "-" : "=" + found.text());
      }
      case "apply" -> {
        Change[] changes = records.stream().map(Puppet::changeOf).toArray(Change[]::new);
        Map<String, Found> left = once == null ? agent.apply(changes) : agent.apply(once, changes);
        return shown(word -> left.get(word.split(",")[0]));
      }
      case "calloff" -> agent.callOff(once);
      case "update" -> agent.update(locks(), this::hold);
      default -> {
        try (Grant grant = agent.acquire(locks())) {
          String ending = hold(grant);
          if (ending.equals("commit")) {
            grant.commit();
          } else if (ending.equals("markfailed")) {
            grant.markFailed();
          }
        }
      }
    }
    return "";
  }

  private String shown(Function<String, Found> find) {
    return records.stream().map(find)
        .map(f -> f.version() + "," + f.token() + "," + (f.text() == null ? "-" : "=" + f.text()))
        .collect(Collectors.joining(" "));
  }

  private static Change changeOf(String word) {
    String[] parts = word.split(",");
    Change change = switch (parts[1]) {
      case "add" -> Change.add(parts[0], Long.parseLong(parts[2]));
      case "put" -> Change.put(parts[0], parts[2].substring(1));
      default -> Change.delete(parts[0]);
    };
    change = parts[3].equals("-") ? change : change.atLeast(Long.parseLong(parts[3]));
    change = parts[4].equals("-") ? change : change.ifVersion(Long.parseLong(parts[4]));
    return parts[5].equals("true") ? change.ifExists() : change;
  }

  private Locks locks() {
    Locks locks = Locks.exclusive().hold(LEASE).lease(LEASE);
    for (String word : records) {
      locks = word.startsWith("x") ? locks.andExclusive(word.substring(1)) : locks.andShared(word.substring(1));
    }
    locks = once == null ? locks : locks.once(once);
    return verb.equals("try") ? locks.noWait() : locks;
  }

  private String hold(Grant grant) throws Exception {
    say("held " + shown(word -> grant.found(word.substring(1))));
    List<String> order;
    while ((order = orders.take()).get(0).equals("remaining")) {
      say("ok " + (grant.isLost() ? 0 : grant.remaining().toNanos() / 1000));
    }
    if (order.get(0).equals("fail")) {
      throw new Failure();
    }
    var unwritten = new HashSet<>(records.stream().map(word -> word.substring(1)).toList());
    for (String word : order.get(0).equals("commit") ? order.subList(1, order.size()) : List.<String>of()) {
      String[] parts = word.split(",");
      unwritten.remove(parts[0]);
      if (parts[1].equals("-")) {
        grant.delete(parts[0]);
      } else {
        grant.set(parts[0], parts[1].substring(1));
      }
    }
    unwritten.forEach(grant::keep);
    return order.get(0);
  }
}
