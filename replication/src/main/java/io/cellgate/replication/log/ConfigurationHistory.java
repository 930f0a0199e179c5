package io.cellgate.replication.log;

import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ShardConfiguration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The configuration entries of one replica's log, by index. */
final class ConfigurationHistory {
  private final NavigableMap<Long, ShardConfiguration> configurations = new TreeMap<>();

  /** Records {@code entry} if it is a configuration. */
  void recordEntry(LogEntry entry) {
    if (ShardConfiguration.isEntry(entry.payload())) {
      configurations.put(entry.index(), ShardConfiguration.decode(entry.payload()));
    }
  }

  void removeFrom(long index) {
    configurations.tailMap(index, true).clear();
  }

  /** Replaces the configurations through {@code index} by {@code stored}, if there is one. */
  void replaceThrough(long index, @Nullable ShardConfiguration stored) {
    configurations.headMap(index, true).clear();
    if (stored != null) {
      configurations.put(index, stored);
    }
  }

  /** Returns the last configuration at or below {@code index}, or null. */
  @Nullable ShardConfiguration findConfiguration(long index) {
    // Most shards never change, and this runs in every poll.
    if (configurations.isEmpty()) {
      return null;
    }
    Map.Entry<Long, ShardConfiguration> last = configurations.floorEntry(index);
    return last == null ? null : last.getValue();
  }

  ConfigurationHistory copy() {
    ConfigurationHistory copy = new ConfigurationHistory();
    copy.configurations.putAll(configurations);
    return copy;
  }
}
