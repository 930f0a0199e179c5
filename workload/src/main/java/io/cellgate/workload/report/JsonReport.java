package io.cellgate.workload.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The JSON form of a result: a summary, a per-second timeline, and the raw data for merging. */
public final class JsonReport {
  private static final int FORMAT_VERSION = 3;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  record Document(
      int formatVersion,
      Summary summary,
      @Nullable ScenarioReport scenario,
      List<TimelineRow> timeline,
      Map<Integer, RequestSummary> tokenlessReadsBySecond,
      BenchmarkResult result) {}

  record TimelineRow(int second, RequestClass requestClass, String site, RequestSummary requests) {}

  private JsonReport() {}

  public static String format(BenchmarkResult result, @Nullable ScenarioReport scenario)
      throws JsonProcessingException {
    return MAPPER.writeValueAsString(
        new Document(
            FORMAT_VERSION,
            Summary.compute(result),
            scenario,
            createTimeline(result),
            result.summarizeSeconds(key -> key.requestClass().isTokenlessRead()),
            result));
  }

  public static BenchmarkResult parse(String json) throws JsonProcessingException {
    JsonNode document = MAPPER.readTree(json);
    if (document.path("format_version").asInt() != FORMAT_VERSION) {
      throw new IllegalArgumentException("format_version must be " + FORMAT_VERSION);
    }
    return MAPPER.treeToValue(document.required("result"), BenchmarkResult.class);
  }

  private static List<TimelineRow> createTimeline(BenchmarkResult result) {
    Comparator<Interval.Key> order =
        Comparator.comparingInt(Interval.Key::second)
            .thenComparing(Interval.Key::requestClass)
            .thenComparing(Interval.Key::site);
    List<TimelineRow> timeline = new ArrayList<>();
    result.intervals().stream()
        .collect(
            Collectors.groupingBy(Interval::key, () -> new TreeMap<>(order), Collectors.toList()))
        .forEach((key, intervals) ->
            timeline.add(
                new TimelineRow(
                    key.second(),
                    key.requestClass(),
                    key.site(),
                    RequestSummary.summarize(intervals))));
    return timeline;
  }
}
