package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.plan.GlobalRoute;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.GlobalLookupProgram;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the shards and spans of a scan, through a global index if its route has one. */
final class GlobalLookup {
  // Each span is a request, so many of them cost more than asking every shard.
  private static final int MAX_SPANS_PER_SHARD = 4;
  private static final int MAX_SPANS = 1024;

  private final Route route;
  private final int shardCount;
  private final List<KeySpan> spans = new ArrayList<>();
  private final List<ShardRequest> requests = new ArrayList<>();
  private long entryCount;
  private boolean isIncomplete;

  private GlobalLookup(
      Route route, GlobalRoute lookup, List<@Nullable Object[]> parameterSets, int shardCount) {
    this.route = route;
    this.shardCount = shardCount;
    for (@Nullable Object[] parameters : parameterSets) {
      route
          .path()
          .computeSpans(
              lookup.entryTable(),
              Row.EMPTY,
              parameters,
              (span, firstValue) -> {
                spans.add(span);
                requests.add(createRequest(route, span, firstValue, shardCount));
              });
    }
  }

  /**
   * Calls {@code onSpans} at once, or as the result of an operation that it starts. Its locks are
   * null without a lookup.
   */
  static void findSpans(
      Route route,
      @Nullable Object[] parameters,
      StepwiseExecution execution,
      BiConsumer<NavigableMap<Integer, List<KeySpan>>, @Nullable LookupLocks> onSpans) {
    int shardCount = execution.context.getShardCount();
    GlobalLookup lookup =
        create(route, Collections.<@Nullable Object[]>singletonList(parameters), shardCount);
    if (lookup == null) {
      onSpans.accept(route.computeSpans(parameters, shardCount), null);
    } else {
      execution.sendBatch(
          lookup.requests,
          false,
          pages -> onSpans.accept(lookup.assignSpans(pages), lookup.listLocks()));
    }
  }

  /** Returns the spans for all {@code parameterSets}. {@code executeBatch} blocks. */
  static NavigableMap<Integer, List<KeySpan>> readSpans(
      Route route,
      List<@Nullable Object[]> parameterSets,
      int shardCount,
      Function<List<ShardRequest>, List<Page>> executeBatch) {
    GlobalLookup lookup = create(route, parameterSets, shardCount);
    return lookup == null
        ? route.computeSpans(parameterSets, shardCount)
        : lookup.assignSpans(executeBatch.apply(lookup.requests));
  }

  /** Returns the shards that {@link #findSpans} would ask, or null if it would ask none. */
  static @Nullable Set<Integer> findEntryShards(
      Route route, @Nullable Object[] parameters, int shardCount) {
    GlobalLookup lookup =
        create(route, Collections.<@Nullable Object[]>singletonList(parameters), shardCount);
    return lookup == null
        ? null
        : lookup.requests.stream()
            .map(ShardRequest::shard)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private static @Nullable GlobalLookup create(
      Route route, List<@Nullable Object[]> parameterSets, int shardCount) {
    if (route.lookup() == null || shardCount == 1) {
      return null;
    }
    GlobalLookup lookup = new GlobalLookup(route, route.lookup(), parameterSets, shardCount);
    return lookup.spans.isEmpty()
            || lookup.spans.size() > Math.min(MAX_SPANS, MAX_SPANS_PER_SHARD * shardCount)
        ? null
        : lookup;
  }

  /**
   * Returns the request for the entries of {@code span}, whose keys start with {@code firstValue}.
   */
  static ShardRequest createRequest(
      Route route, KeySpan span, @Nullable Object firstValue, int shardCount) {
    GlobalRoute lookup = requireNonNull(route.lookup());
    IndexDefinition index = route.path().index();
    int shard =
        ShardHash.getShard(
            route.table().getColumnType(index.columns().getFirst()), firstValue, shardCount);
    byte[] start = GlobalEntry.convertKey(route.table(), index, span.start());
    if (span.end() == null) {
      return new ShardRequest(shard, lookup.keyProgram(), start, null);
    }
    ByteWriter range = new ByteWriter();
    new KeyRange(start, GlobalEntry.convertKey(route.table(), index, span.end())).writeTo(range);
    return new ShardRequest(shard, lookup.rangeProgram(), range.toByteArray(), null);
  }

  private NavigableMap<Integer, List<KeySpan>> assignSpans(List<Page> pages) {
    NavigableMap<Integer, List<KeySpan>> spansByShard = new TreeMap<>();
    for (int index = 0; index < pages.size(); index++) {
      KeySpan span = spans.get(index);
      readRowShards(pages.get(index)).stream()
          .forEach(shard -> spansByShard.computeIfAbsent(shard, _ -> new ArrayList<>(1)).add(span));
    }
    spansByShard.replaceAll(
        (_, shardSpans) -> KeySpan.sortAndMerge(shardSpans, route.path().descending()));
    return spansByShard;
  }

  private LookupLocks listLocks() {
    IndexDefinition index = route.path().index();
    List<LookupLocks.ShardRange> ranges = new ArrayList<>(spans.size());
    for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
      KeySpan span = spans.get(spanIndex);
      byte[] start = GlobalEntry.convertKey(route.table(), index, span.start());
      ranges.add(
          new LookupLocks.ShardRange(
              requests.get(spanIndex).shard(),
              span.end() == null
                  ? KeyRange.ofKey(start)
                  : new KeyRange(start, GlobalEntry.convertKey(route.table(), index, span.end()))));
    }
    return new LookupLocks(route, ranges, isIncomplete ? Long.MAX_VALUE : entryCount);
  }

  private BitSet readRowShards(Page page) {
    BitSet shards = new BitSet();
    if (page.continuation() != null) {
      isIncomplete = true;
      shards.set(0, shardCount);
    }
    for (ByteReader reader = new ByteReader(page.output());
        reader.getRemaining() > 0;
        entryCount++) {
      shards.set(
          ShardHash.getShard(GlobalLookupProgram.readLocation(reader).shardHash(), shardCount));
    }
    return shards;
  }
}
