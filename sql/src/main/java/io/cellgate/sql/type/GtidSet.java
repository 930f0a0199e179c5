package io.cellgate.sql.type;

import io.cellgate.sql.SqlError;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A set of MySQL's global transaction ids, without tags. Mutable. */
public final class GtidSet {
  private static final Pattern SOURCE =
      Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern INTERVAL = Pattern.compile("(\\d{1,18})(?:\\s*-\\s*(\\d{1,18}))?");

  /** By the text of a UUID, the last number of each interval by its first. None are adjacent. */
  private final Map<String, NavigableMap<Long, Long>> intervalsBySource = new TreeMap<>();

  /** Parses text such as {@code uuid:1-5:8,uuid:3}, or throws error 1772. */
  public static GtidSet parse(String text) {
    GtidSet set = new GtidSet();
    for (String element : text.split(",", -1)) {
      String[] parts = element.strip().split("\\s*:\\s*", -1);
      boolean isValid = element.isBlank() || SOURCE.matcher(parts[0]).matches();
      for (int index = 1; isValid && index < parts.length; index++) {
        Matcher interval = INTERVAL.matcher(parts[index]);
        isValid = interval.matches() && Long.parseLong(interval.group(1)) > 0;
        if (isValid) {
          set.addInterval(
              UUID.fromString(parts[0]),
              Long.parseLong(interval.group(1)),
              Long.parseLong(interval.group(interval.group(2) == null ? 1 : 2)));
        }
      }
      if (!isValid) {
        throw SqlError.MALFORMED_GTID_SET.toException(
            "Malformed GTID set specification '%.200s'.".formatted(text));
      }
    }
    return set;
  }

  /** Adds the numbers from {@code first} through {@code last}, if any, and returns this set. */
  public GtidSet addInterval(UUID source, long first, long last) {
    if (first <= last) {
      NavigableMap<Long, Long> intervals =
          intervalsBySource.computeIfAbsent(source.toString(), _ -> new TreeMap<>());
      long start = first;
      long end = last;
      for (var touching = intervals.floorEntry(end + 1);
          touching != null && touching.getValue() >= start - 1;
          touching = intervals.floorEntry(end + 1)) {
        start = Math.min(start, touching.getKey());
        end = Math.max(end, touching.getValue());
        intervals.remove(touching.getKey());
      }
      intervals.put(start, end);
    }
    return this;
  }

  /** Removes the members of {@code other}, and returns this set. */
  public GtidSet removeAll(GtidSet other) {
    intervalsBySource.forEach((source, intervals) ->
        other
            .getIntervals(source)
            .forEach((first, last) -> removeInterval(intervals, first, last)));
    intervalsBySource.values().removeIf(Map::isEmpty);
    return this;
  }

  private static void removeInterval(NavigableMap<Long, Long> intervals, long first, long last) {
    for (var overlap = intervals.floorEntry(last);
        overlap != null && overlap.getValue() >= first;
        overlap = intervals.floorEntry(last)) {
      intervals.remove(overlap.getKey());
      if (overlap.getKey() < first) {
        intervals.put(overlap.getKey(), first - 1);
      }
      if (overlap.getValue() > last) {
        intervals.put(last + 1, overlap.getValue());
      }
    }
  }

  public boolean isEmpty() {
    return intervalsBySource.isEmpty();
  }

  /** Returns the lowest number of {@code source} from {@code number} on that this set lacks. */
  public long findMissingNumber(UUID source, long number) {
    Map.Entry<Long, Long> interval = getIntervals(source.toString()).floorEntry(number);
    return interval == null ? number : Math.max(number, interval.getValue() + 1);
  }

  /** Returns 0 if this set has no number of {@code source}. */
  public long findHighestNumber(UUID source) {
    Map.Entry<Long, Long> interval = getIntervals(source.toString()).lastEntry();
    return interval == null ? 0 : interval.getValue();
  }

  private NavigableMap<Long, Long> getIntervals(String source) {
    return intervalsBySource.getOrDefault(source, new TreeMap<>());
  }

  /** Returns MySQL's normal form. */
  @Override
  public String toString() {
    return intervalsBySource.entrySet().stream()
        .map(source ->
            source.getValue().entrySet().stream()
                .map(interval ->
                    interval.getKey().equals(interval.getValue())
                        ? ":" + interval.getKey()
                        : ":" + interval.getKey() + "-" + interval.getValue())
                .collect(Collectors.joining("", source.getKey(), "")))
        .collect(Collectors.joining(",\n"));
  }
}
