package io.cellgate.workload.report;

import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One panel of a timeline: lines over a shared time axis. */
record SvgChart(String title, Scale scale, List<Series> series) {
  static final int LEFT = 64;
  static final int WIDTH = 720;
  static final int HEIGHT = 110;

  private static final int LEGEND_ROW_HEIGHT = 17;
  private static final int MAX_TICK_COUNT = 4;
  private static final double LOGARITHMIC_MIN = 0.1;
  private static final int LOGARITHMIC_DECADE_COUNT = 5;

  /** Distinguishable with any common color vision deficiency. */
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

  /** A logarithmic axis spans 0.1 to 10,000, and draws infinite values at its top. */
  enum Scale {
    LINEAR,
    LOGARITHMIC
  }

  record Point(double second, double value) {}

  record Series(String label, List<Point> points) {}

  /** Returns the elements of this panel, whose plot area starts at y = 0. */
  String format(int durationSeconds) {
    List<Double> ticks = computeTicks();
    DoubleUnaryOperator toY = value -> HEIGHT * (1 - getFraction(value, ticks.getLast()));
    StringBuilder svg = new StringBuilder();
    svg.append(formatText(LEFT, -9, "font-weight='600'", title));
    for (double tick : ticks) {
      double y = toY.applyAsDouble(tick);
      svg.append(
          String.format(Locale.ROOT, "<path d='M%d %.1fh%d' stroke='#ddd'/>\n", LEFT, y, WIDTH));
      String label = String.format(Locale.ROOT, tick == Math.rint(tick) ? "%,.0f" : "%.1f", tick);
      svg.append(formatText(LEFT - 6, y + 4, "text-anchor='end' fill='#555'", label));
    }
    for (int index = 0; index < series.size(); index++) {
      String color = COLORS.get(index % COLORS.size());
      String points =
          series.get(index).points().stream()
              .map(point ->
                  String.format(
                      Locale.ROOT,
                      "%.1f,%.1f",
                      getX(point.second(), durationSeconds),
                      toY.applyAsDouble(point.value())))
              .collect(Collectors.joining(" "));
      svg.append(
          "<polyline fill='none' stroke-width='1.5' stroke-linejoin='round' stroke='%s' points='%s'/>\n"
              .formatted(color, points));
      svg.append(
          formatText(
              LEFT + WIDTH + 10,
              10 + index * LEGEND_ROW_HEIGHT,
              "fill='" + color + "'",
              series.get(index).label()));
    }
    return svg.toString();
  }

  static double getX(double second, int durationSeconds) {
    return LEFT + WIDTH * Math.min(1, second / durationSeconds);
  }

  static String formatText(double x, double y, String attributes, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    return String.format(
        Locale.ROOT, "<text x='%.1f' y='%.1f' %s>%s</text>\n", x, y, attributes, escaped);
  }

  /** Returns the lowest of 1, 2, 5, 10, 20 and so on that is at least {@code minStep}. */
  static double roundStep(double minStep) {
    double magnitude = Math.pow(10, Math.floor(Math.log10(Math.max(1, minStep))));
    return IntStream.of(1, 2, 5, 10)
        .mapToDouble(factor -> factor * magnitude)
        .filter(step -> step >= minStep)
        .min()
        .orElseThrow();
  }

  private List<Double> computeTicks() {
    if (scale == Scale.LOGARITHMIC) {
      return IntStream.rangeClosed(0, LOGARITHMIC_DECADE_COUNT)
          .mapToObj(decade -> LOGARITHMIC_MIN * Math.pow(10, decade))
          .toList();
    }
    double maxValue =
        series.stream()
            .flatMap(line -> line.points().stream())
            .mapToDouble(Point::value)
            .reduce(1, Math::max);
    double step = roundStep(maxValue / MAX_TICK_COUNT);
    return IntStream.rangeClosed(0, (int) Math.ceil(maxValue / step))
        .mapToObj(index -> index * step)
        .toList();
  }

  private double getFraction(double value, double maxValue) {
    return scale == Scale.LINEAR
        ? value / maxValue
        : Math.log10(Math.clamp(value, LOGARITHMIC_MIN, maxValue) / LOGARITHMIC_MIN)
            / LOGARITHMIC_DECADE_COUNT;
  }
}
