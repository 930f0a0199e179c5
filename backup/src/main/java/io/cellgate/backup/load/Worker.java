package io.cellgate.backup.load;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One of {@code count} commands that share a load. {@code number} is from 1. */
public record Worker(int number, int count) {
  public static final Worker ONLY = new Worker(1, 1);

  private static final int MAX_COUNT = 4096;
  private static final Pattern TEXT_PATTERN = Pattern.compile("(\\d{1,4})\\s*/\\s*(\\d{1,4})");

  /** Parses a text such as 2/8, or throws {@link IllegalArgumentException}. */
  public static Worker parse(String text) {
    Matcher matcher = TEXT_PATTERN.matcher(text.strip());
    if (matcher.matches()) {
      Worker worker =
          new Worker(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
      if (worker.number >= 1 && worker.number <= worker.count && worker.count <= MAX_COUNT) {
        return worker;
      }
    }
    throw new IllegalArgumentException(
        "'%s' is not I/N, with I from 1 to N and N at most %d".formatted(text, MAX_COUNT));
  }

  public boolean isFirst() {
    return number == 1;
  }

  /** Returns this worker's share of {@code tasks}, which all workers list in the same order. */
  public <T> List<T> selectTasks(List<T> tasks) {
    return IntStream.range(0, tasks.size())
        .filter(index -> index % count == number - 1)
        .mapToObj(tasks::get)
        .toList();
  }
}
