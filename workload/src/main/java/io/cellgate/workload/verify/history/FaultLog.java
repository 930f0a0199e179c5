package io.cellgate.workload.verify.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * An operator's record of the intervals in which sites were down or cut off. It affects only the
 * availability checks, in the same way as the faults that {@code verify} injects itself.
 */
public final class FaultLog {
  private static final Pattern LINE =
      Pattern.compile("(\\d{1,10}(?:\\.\\d*)?)\\s+(\\d{1,10}(?:\\.\\d*)?)\\s+(\\S.*)");

  private FaultLog() {}

  /** Returns the faults in {@code file}, with times on the clock of {@code history}. */
  public static List<Event.Fault> readFaults(Path file, History history) throws IOException {
    Set<String> knownSites =
        history.operations().stream()
            .map(Operation::site)
            .collect(Collectors.toCollection(TreeSet::new));
    List<Event.Fault> faults = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      String text = line.replaceAll("\uFEFF|#.*", "").strip();
      if (text.isEmpty()) {
        continue;
      }
      Matcher fields = LINE.matcher(text);
      if (!fields.matches()) {
        throw createLineError(file, line, "START END SITE[,SITE...], in Unix seconds");
      }
      long startNanos = parseTime(fields.group(1), history);
      long endNanos = parseTime(fields.group(2), history);
      List<String> sites =
          Pattern.compile("[,\\s]+").splitAsStream(fields.group(3)).distinct().toList();
      if (endNanos < Math.max(startNanos, 0)) {
        throw createLineError(file, line, "END after START, and after the start of the history");
      }
      if (!knownSites.containsAll(sites)) {
        throw createLineError(file, line, "sites among " + knownSites);
      }
      faults.add(new Event.Fault(text, startNanos, endNanos, sites, null));
    }
    return faults;
  }

  private static long parseTime(String epochSeconds, History history) {
    long epochMillis = Math.round(Double.parseDouble(epochSeconds) * 1000);
    return MILLISECONDS.toNanos(epochMillis - history.header().startEpochMillis());
  }

  private static IOException createLineError(Path file, String line, String expectation) {
    return new IOException("%s has the line '%s'; expected %s".formatted(file, line, expectation));
  }
}
