package io.cellgate.workload.report;

import io.cellgate.workload.report.SvgChart.Point;
import io.cellgate.workload.report.SvgChart.Scale;
import io.cellgate.workload.report.SvgChart.Series;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plots a result's per-second timeline as a standalone SVG image. */
public final class SvgReport {
  private static final int IMAGE_WIDTH = 960;
  private static final int TOP = 62;
  private static final int PANEL_SPACING = SvgChart.HEIGHT + 40;
  private static final int MAX_TIME_TICK_COUNT = 12;

  private final BenchmarkResult result;
  private final @Nullable ScenarioReport scenario;

  private SvgReport(BenchmarkResult result, @Nullable ScenarioReport scenario) {
    this.result = result;
    this.scenario = scenario;
  }

  public static String format(BenchmarkResult result, @Nullable ScenarioReport scenario) {
    return new SvgReport(result, scenario).formatImage();
  }

  private String formatImage() {
    List<SvgChart> charts = createCharts();
    int bottom = TOP + (charts.size() - 1) * PANEL_SPACING + SvgChart.HEIGHT;
    StringBuilder svg = new StringBuilder();
    svg.append(
        """
        <svg xmlns='http://www.w3.org/2000/svg' width='%1$s' height='%2$s' viewBox='0 0 %1$s %2$s' \
        font-family='sans-serif' font-size='12'>
        <rect width='100%%' height='100%%' fill='#fff'/>
        """
            .formatted(IMAGE_WIDTH, bottom + 32));
    svg.append(SvgChart.formatText(SvgChart.LEFT, 24, "font-size='15'", getTitle()));
    for (int index = 0; index < charts.size(); index++) {
      svg.append("<g transform='translate(0 %s)'>\n".formatted(TOP + index * PANEL_SPACING));
      svg.append(formatFaultPeriod()).append(charts.get(index).format(result.durationSeconds()));
      svg.append("</g>\n");
    }
    int step = (int) SvgChart.roundStep((double) result.durationSeconds() / MAX_TIME_TICK_COUNT);
    for (int second = 0; second <= result.durationSeconds(); second += step) {
      svg.append(
          SvgChart.formatText(
              getX(second), bottom + 18, "text-anchor='middle' fill='#555'", second + " s"));
    }
    return svg.append("</svg>\n").toString();
  }

  private String getTitle() {
    String period =
        scenario == null
            ? "cellgate bench"
            : "%s from %s s to %s s (shaded)"
                .formatted(scenario.name(), scenario.faultStartSecond(), scenario.faultEndSecond());
    return period + "; wrong answers: " + result.getWrongAnswerCount();
  }

  private String formatFaultPeriod() {
    if (scenario == null) {
      return "";
    }
    double startX = getX(scenario.faultStartSecond());
    return String.format(
        Locale.ROOT,
        "<rect x='%.1f' width='%.1f' height='%d' fill='#f3f3f3'/>\n",
        startX,
        getX(scenario.faultEndSecond()) - startX,
        SvgChart.HEIGHT);
  }

  private List<SvgChart> createCharts() {
    Predicate<Interval.Key> isRead = key -> key.requestClass().isRead();
    String lostSite = scenario == null ? "" : scenario.lostSite();
    List<SvgChart> charts = new ArrayList<>();
    charts.add(
        new SvgChart(
            "Requests per second, by intended start",
            Scale.LINEAR,
            List.of(
                createSeries("reads answered", isRead, RequestSummary::selectCount),
                createSeries("refused", _ -> true, RequestSummary::refusedCount),
                createSeries(
                    "writes saved",
                    key -> key.requestClass().isWrite(),
                    RequestSummary::successCount),
                createSeries("failed", _ -> true, RequestSummary::failedCount))));
    charts.add(
        new SvgChart(
            "p99 latency of answered requests, ms"
                + (lostSite.isEmpty() ? "" : ", for clients outside site " + lostSite),
            Scale.LOGARITHMIC,
            Stream.of(RequestClass.values())
                .map(requestClass ->
                    createSeries(
                        requestClass.getLabel(),
                        key -> key.requestClass() == requestClass && !key.site().equals(lostSite),
                        requests -> requests.successP99Millis()))
                .filter(series -> series.points().stream().anyMatch(point -> point.value() > 0))
                .toList()));
    if (scenario != null) {
      List<HealthSample> health = scenario.health();
      charts.add(
          new SvgChart(
              "Age, ms, on the processes without a fault",
              Scale.LINEAR,
              List.of(
                  createHealthSeries("site cut", health, HealthSample::cutAgeMillis),
                  createHealthSeries("replica lag", health, HealthSample::lagMillis),
                  createHealthSeries("oldest in doubt", health, HealthSample::inDoubtMillis))));
    }
    return charts;
  }

  private Series createSeries(
      String label, Predicate<Interval.Key> filter, ToDoubleFunction<RequestSummary> getValue) {
    List<Point> points = new ArrayList<>();
    result
        .summarizeSeconds(filter)
        .forEach((second, requests) ->
            points.add(new Point(second + 0.5, getValue.applyAsDouble(requests))));
    return new Series(label, points);
  }

  private static Series createHealthSeries(
      String label, List<HealthSample> health, ToDoubleFunction<HealthSample> getValue) {
    return new Series(
        label,
        health.stream()
            .map(sample -> new Point(sample.second(), getValue.applyAsDouble(sample)))
            .toList());
  }

  private double getX(double second) {
    return SvgChart.getX(second, result.durationSeconds());
  }
}
