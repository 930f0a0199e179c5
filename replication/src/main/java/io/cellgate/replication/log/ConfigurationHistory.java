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

  /** The last entry of {@link #configurations}, which every poll and every report needs. */
  private long lastIndex = Long.MIN_VALUE;

  private @Nullable ShardConfiguration last;

  /** Records {@code entry} if it is a configuration. */
  void recordEntry(LogEntry entry) {
    if (ShardConfiguration.isEntry(entry.payload())) {
      configurations.put(entry.index(), ShardConfiguration.decode(entry.payload()));
      updateLast();
    }
  }

  void removeFrom(long index) {
    configurations.tailMap(index, true).clear();
    updateLast();
  }

  /** Replaces the configurations in {@code gap} by its last one. */
  void recordGap(LogGap gap) {
    configurations.subMap(gap.previous().index(), false, gap.last().index(), true).clear();
    if (gap.configuration() != null) {
      configurations.put(gap.last().index(), gap.configuration());
    }
    updateLast();
  }

  /** Replaces the configurations through {@code index} by {@code stored}, if there is one. */
  void replaceThrough(long index, @Nullable ShardConfiguration stored) {
    configurations.headMap(index, true).clear();
    if (stored != null) {
      configurations.put(index, stored);
    }
    updateLast();
  }

  private void updateLast() {
    lastIndex = configurations.isEmpty() ? Long.MIN_VALUE : configurations.lastKey();
    last = configurations.get(lastIndex);
  }

  /** Returns the last configuration at or below {@code index}, or null. */
  @Nullable ShardConfiguration findConfiguration(long index) {
    if (index >= lastIndex) {
      return last;
    }
    Map.Entry<Long, ShardConfiguration> floor = configurations.floorEntry(index);
    return floor == null ? null : floor.getValue();
  }

  ConfigurationHistory copy() {
    ConfigurationHistory copy = new ConfigurationHistory();
    copy.configurations.putAll(configurations);
    copy.updateLast();
    return copy;
  }
}
