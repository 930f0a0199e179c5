package io.cellgate.core.runtime;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/** The named counters of one process. Names follow Prometheus conventions. Thread-safe. */
@ThreadSafe
public final class Counters {
  private final Map<String, LongAdder> counters = new ConcurrentSkipListMap<>();

  /** Returns the counter {@code name}, creating it at first use. Hot paths keep the result. */
  public LongAdder getCounter(String name) {
    return counters.computeIfAbsent(name, _ -> new LongAdder());
  }

  public Map<String, Long> getValues() {
    Map<String, Long> values = new TreeMap<>();
    counters.forEach((name, counter) -> values.put(name, counter.sum()));
    return values;
  }
}
