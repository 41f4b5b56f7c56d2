package lockledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures how many grants a second Java workers get, flat out: Bench THREADS RECORDS SECONDS. It has the jobs of
 * examples/python/bench.py, and finds its agent in the same way. Use it on a cluster that is made for that.
 */
final class Bench {
  private static final int VALUE_SIZE = 128, BATCH = 256, THREADS_PER_CLIENT = 500, WARM_UP_SECONDS = 5;
  private static final double SKEW = 0.6;

  private final String prefix = "bench/" + UUID.randomUUID().toString().substring(0, 8) + "/";
  private final int threads, records;
  private final List<Agent> clients = new ArrayList<>();
  private final LongAdder grants = new LongAdder();
  private final ConcurrentLinkedQueue<Long> transferTimes = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> moved = new ConcurrentHashMap<>();

  private Bench(int threads, int records) throws Exception {
    this.threads = threads;
    this.records = records;
    while (clients.size() * THREADS_PER_CLIENT < threads) {
      clients.add(Agent.open());
    }
  }

  public static void main(String[] args) throws Exception {
    if (args.length != 3 || !String.join(" ", args).matches("[1-9]\\d{0,4} [1-9]\\d{1,8} [1-9]\\d{0,4}")) {
      System.err.println("usage: Bench THREADS RECORDS SECONDS, with ten records or more");
      System.exit(2);
    }
    System.exit(new Bench(Integer.parseInt(args[0]), Integer.parseInt(args[1])).run(Integer.parseInt(args[2])));
  }

  private int run(int seconds) throws Exception {
    inThreads(8, (records + BATCH - 1) / BATCH, n -> {
      IntStream ranks = IntStream.range(n * BATCH, Math.min((n + 1) * BATCH, records));
      clients.get(0).apply(ranks.mapToObj(rank -> Change.put(prefix + rank, textOf(0))).toArray(Change[] ::new));
    });
    workFor(WARM_UP_SECONDS); // the JVM compiles meanwhile
    grants.reset();
    transferTimes.clear();
    long began = System.nanoTime(), processor = processorNanos();
    workFor(seconds);
    double rate = 1e9 * grants.sum() / (System.nanoTime() - began);
    double micros = (processorNanos() - processor) / 1e3 / grants.sum();

    int wrong = 0;
    List<String> names = List.copyOf(moved.keySet());
    for (int first = 0; first < names.size(); first += BATCH) {
      String[] some = names.subList(first, Math.min(first + BATCH, names.size())).toArray(String[] ::new);
      for (var found : clients.get(0).read(some).entrySet()) {
        wrong += textOf(moved.get(found.getKey())).equals(found.getValue().text()) ? 0 : 1;
      }
    }
    long[] ms = transferTimes.stream().mapToLong(ns -> ns / 1_000_000).sorted().toArray();
    System.out.printf("%.0f grants a second; %.0f us of the workers' time for each; ", rate, micros);
    System.out.printf("a transfer's p50 %d ms, p99 %d ms; ", ms[ms.length / 2], ms[(int) (0.99 * ms.length)]);
    System.out.printf("%d of %d balances wrong%n", wrong, names.size());
    return Math.min(wrong, 1);
  }

  private void workFor(int seconds) throws Exception {
    long end = System.nanoTime() + seconds * 1_000_000_000L;
    inThreads(threads, threads, n -> {
      for (Agent agent = clients.get(n % clients.size()); System.nanoTime() - end < 0; ) {
        String name = pick(), payee = ThreadLocalRandom.current().nextInt(10) == 0 ? pick() : null;
        if (payee == null) {
          try (Grant grant = agent.acquire(Locks.shared(name))) {
            balanceOf(grant, name);
          }
          grants.increment();
        } else if (!payee.equals(name)) {
          transfer(agent, name, payee);
        }
      }
    });
  }

  private void transfer(Agent agent, String payer, String payee) throws AgentException {
    long called = System.nanoTime();
    agent.update(Locks.exclusive(payer, payee), grant -> {
      grant.set(payer, textOf(balanceOf(grant, payer) - 1));
      grant.set(payee, textOf(balanceOf(grant, payee) + 1));
      return null;
    });
    transferTimes.add(System.nanoTime() - called);
    moved.merge(payer, -1L, Long::sum);
    moved.merge(payee, 1L, Long::sum);
    grants.add(2);
  }

  /** Picks the account of rank n in proportion to the integral of x^-SKEW from n - 0.5 to n + 0.5. */
  private String pick() {
    double x = ThreadLocalRandom.current().nextDouble(Math.pow(0.5, 1 - SKEW), Math.pow(records + 0.5, 1 - SKEW));
    return prefix + (int) (Math.pow(x, 1 / (1 - SKEW)) - 0.5);
  }

  private static long balanceOf(Grant grant, String name) {
    return Long.parseLong(grant.text(name).strip());
  }

  private static String textOf(long balance) {
    String digits = Long.toString(balance);
    return " ".repeat(VALUE_SIZE - digits.length()) + digits;
  }

  private static long processorNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private interface Task {
    void run(int n) throws Exception;
  }

  private static void inThreads(int threads, int count, Task task) throws Exception {
    var pool = Executors.newFixedThreadPool(threads);
    try {
      var tasks = IntStream.range(0, count).<Callable<Void>>mapToObj(n -> () -> {
        task.run(n);
        return null;
      });
      for (Future<Void> done : pool.invokeAll(tasks.toList())) {
        done.get();
      }
    } finally {
      pool.shutdown();
    }
  }
}
