package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.schema.OrphanedEntries;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a nested-loop join over one shard. It can stop at any key of any level, and returns
 * the position of every level down to that one. The next page reads those rows again, without
 * charge, so that each page makes progress however small its budget is.
 */
final class JoinScanner {
  private record Lookup(byte[] key, byte @Nullable [] value) {}

  /** Folding costs several evaluations, so short scans skip it. */
  private static final int EVALUATIONS_BEFORE_FOLDING = 16;

  /** A page cannot end among uncommitted inserts, so it waits for those beyond this count. */
  private static final int MAX_LOCKED_ROW_TESTS = 16_384;

  private final List<TableScan> scans;
  private final boolean mergesByKey;
  private final ShardView view;
  private final ScanArguments arguments;
  private final PageBudget budget;
  private final PageWriter page;
  private final JoinedRow row;

  private final boolean[] matched;
  private final @Nullable Lookup[] lastLookups;
  private final Deque<ScanPosition> stopPositions = new ArrayDeque<>();

  /** The positions that the levels have yet to reach, outermost first. */
  private final Deque<ScanPosition> resumePositions = new ArrayDeque<>();

  private int evaluationCount;
  private int lockedRowTestCount;
  private @Nullable IdentityHashMap<BoundExpression, BoundExpression> foldedConditions;

  JoinScanner(
      List<TableScan> scans,
      boolean mergesByKey,
      ShardView view,
      ScanArguments arguments,
      PageBudget budget,
      PageWriter page) {
    this.scans = scans;
    this.mergesByKey = mergesByKey;
    this.view = view;
    this.arguments = arguments;
    this.budget = budget;
    this.page = page;
    row = new JoinedRow(scans);
    matched = new boolean[scans.size()];
    lastLookups = new Lookup[scans.size()];
  }

  /** Takes and returns a continuation as {@link ShardProgram#execute} does. */
  byte @Nullable [] scanPage(byte @Nullable [] continuation) {
    for (TableScan scan : scans) {
      scan.table().guard().require(view);
    }
    if (continuation != null) {
      ByteReader reader = new ByteReader(continuation);
      resumePositions.addAll(reader.readList(ScanPosition::readFrom));
      page.restoreState(reader);
    }
    scanLevel(0);
    page.finishPage();
    if (stopPositions.isEmpty()) {
      return null;
    }
    ByteWriter writer = new ByteWriter().writeList(stopPositions, ScanPosition::writeTo);
    page.saveState(writer);
    return writer.toByteArray();
  }

  /** Like the other scanning methods, returns false if the page ends. */
  private boolean scanLevel(int level) {
    if (level == scans.size()) {
      return page.addRow(row);
    }
    TableScan scan = scans.get(level);
    List<KeySpan> spans = level == 0 ? arguments.spans() : computeSpans(scan);
    ScanPosition resume = resumePositions.pollFirst();
    if (level > 0 && resume == null) {
      // Spans that turn out empty or equal cost as much to compute, and are never scanned.
      budget.chargeKeys(
          Math.clamp(scan.path().getSpanCount() - spans.size(), 0, Integer.MAX_VALUE));
    }
    matched[level] = resume != null && resume.matched();
    int firstIndex = resume == null ? 0 : resume.spanIndex();
    for (int index = firstIndex; index < spans.size(); index++) {
      if (!scanSpan(level, spans.get(index), index, index == firstIndex ? resume : null)) {
        return false;
      }
    }
    if (!scan.outer() || matched[level]) {
      return true;
    }
    row.setNullRow(level);
    return !satisfiesAll(scan.filters())
        || scanLevel(level + 1)
        || stopAt(level, spans.size(), null);
  }

  private List<KeySpan> computeSpans(TableScan scan) {
    List<KeySpan> spans = new ArrayList<>(1);
    scan.path()
        .computeSpans(
            scan.getDefinition(), row, arguments.parameters(), (span, _) -> spans.add(span));
    return KeySpan.sortAndMerge(spans, false);
  }

  private boolean scanSpan(int level, KeySpan span, int spanIndex, @Nullable ScanPosition resume) {
    if (resume == null && !chargeKey()) {
      return suspendAt(level, spanIndex, null);
    }
    TableScan scan = scans.get(level);
    if (span.end() == null) {
      startEntry(level, span.start());
      byte[] value = readSingleKey(level, span.start());
      boolean proceeds = value == null || visitEntry(level, span.start(), value);
      resumePositions.clear();
      return proceeds || stopAt(level, spanIndex, null);
    }
    boolean descending = scan.path().descending();
    byte[] resumeKey = resume == null ? null : resume.key();
    KeySpan remaining = resumeKey == null ? span : span.getPartFrom(resumeKey, descending);
    KeyRange range = new KeyRange(remaining.start(), requireNonNull(remaining.end()));
    Locking locking = getEntryLocking(scan);
    try (Cursor cursor =
        locking == null
            ? view.scan(range, descending)
            : view.getLockingReader()
                .scan(range, descending, locking, value -> mayMatch(level, value))) {
      cursor.stopAtTombstones();
      TableDefinition table = scan.getDefinition();
      boolean mayHaveOrphans = OrphanedEntries.canOccurIn(table, scan.path().index());
      // Most scans do not need their keys, and fetching one costs as much as fetching the row.
      boolean needsKeys = locking != null || scan.indexOnly() || mayHaveOrphans;
      // The charge for the span covers its first entry.
      for (boolean isFirst = true; cursor.advance(); isFirst = false) {
        if (!isFirst && !chargeKey()) {
          return suspendAt(level, spanIndex, cursor.getKey());
        }
        if (cursor.isTombstone()) {
          budget.chargeKeys(Cursor.TOMBSTONE_COST - 1);
          resumePositions.clear();
          continue;
        }
        byte[] key = needsKeys ? cursor.getKey() : EncodedRow.NO_KEY;
        startEntry(level, key);
        boolean proceeds =
            (mayHaveOrphans && OrphanedEntries.isOrphaned(table, scan.path().index(), key))
                || visitEntry(level, key, cursor.getValue());
        resumePositions.clear();
        if (!proceeds) {
          return stopAt(level, spanIndex, cursor.getKey());
        }
      }
    }
    return true;
  }

  /** Consecutive rows of a join often have the same parent row, which is then read only once. */
  private byte @Nullable [] readSingleKey(int level, byte[] key) {
    Lookup lookup = lastLookups[level];
    if (lookup == null || !Arrays.equals(lookup.key, key)) {
      lookup = new Lookup(key, readValue(key, getEntryLocking(scans.get(level))));
      lastLookups[level] = lookup;
    }
    return lookup.value;
  }

  private static @Nullable Locking getEntryLocking(TableScan scan) {
    Locking locking = scan.locking();
    return locking == null || scan.path().index().isPrimary() || scan.locksEntries()
        ? locking
        : locking.toGapLocking();
  }

  private void startEntry(int level, byte[] key) {
    if (mergesByKey && level == 0) {
      view.getLockingReader().setScanKey(key);
      page.setSortKey(UnlockProgram.orientKey(key, scans.getFirst().path().descending()));
    }
  }

  private boolean visitEntry(int level, byte[] key, byte[] value) {
    TableScan scan = scans.get(level);
    boolean isPrimary = scan.path().index().isPrimary();
    if (isPrimary) {
      setStoredRow(level, value);
    } else if (scan.indexOnly()) {
      row.setIndexEntry(level, key, value);
    } else {
      setStoredRow(level, readIndexedRow(scan, value));
    }
    // A row that matches an outer join prevents a row of NULLs, even if the filters reject it.
    if (!satisfiesAll(scan.outer() ? scan.joinConditions() : scan.filters())) {
      page.skipRow();
      return true;
    }
    Locking locking = scan.locking();
    if (locking != null
        && !(view.getLockingReader().lockRow(isPrimary ? key : value, locking)
            && (!scan.locksEntries() || view.getLockingReader().lockRow(key, locking)))) {
      return true;
    }
    matched[level] = true;
    return (scan.outer() && !satisfiesAll(scan.filters())) || scanLevel(level + 1);
  }

  /** The row may be uncommitted, so an error in evaluating it is not the statement's. */
  private boolean mayMatch(int level, byte[] rowBytes) {
    if (++lockedRowTestCount > MAX_LOCKED_ROW_TESTS) {
      return true;
    }
    setStoredRow(level, rowBytes);
    try {
      return satisfiesAll(scans.get(level).filters());
    } catch (DatabaseException _) {
      return true;
    }
  }

  private void setStoredRow(int level, byte[] rowBytes) {
    budget.chargeValue(rowBytes);
    row.setStoredRow(level, rowBytes);
  }

  private byte @Nullable [] readValue(byte[] key, @Nullable Locking locking) {
    return locking == null ? view.get(key) : view.getLockingReader().get(key, locking);
  }

  private byte[] readIndexedRow(TableScan scan, byte[] primaryKey) {
    budget.chargeKeys(1);
    byte[] rowBytes = readValue(primaryKey, scan.locking());
    if (rowBytes == null) {
      throw ClusterError.INTERNAL.toException(
          "Index '%s' of table '%s' has an entry without a row"
              .formatted(scan.path().index().name(), scan.getDefinition().name()));
    }
    return rowBytes;
  }

  private boolean satisfiesAll(List<BoundExpression> conditions) {
    for (int index = 0; index < conditions.size(); index++) {
      if (!Values.isTrue(
          getEvaluationForm(conditions.get(index)).evaluate(row, arguments.parameters()))) {
        return false;
      }
    }
    return true;
  }

  private BoundExpression getEvaluationForm(BoundExpression condition) {
    if (++evaluationCount <= EVALUATIONS_BEFORE_FOLDING
        && !ConstantFolding.hasLongList(condition)) {
      return condition;
    }
    if (foldedConditions == null) {
      foldedConditions = new IdentityHashMap<>();
    }
    // With the page's own budget, folding a long list would end every page after one row.
    return foldedConditions.computeIfAbsent(
        condition,
        _ ->
            ValueBudget.callLimited(() -> ConstantFolding.fold(condition, arguments.parameters())));
  }

  /** Returns false, and charges nothing, if the budget is exhausted. */
  private boolean chargeKey() {
    if (budget.isExhausted()) {
      return false;
    }
    budget.chargeKeys(1);
    return true;
  }

  private boolean suspendAt(int level, int spanIndex, byte @Nullable [] key) {
    stopPositions.addFirst(new ScanPosition(spanIndex, key, matched[level]));
    return false;
  }

  /** Adds this level's position if an inner level suspended, rather than finished, the scan. */
  private boolean stopAt(int level, int spanIndex, byte @Nullable [] key) {
    return !stopPositions.isEmpty() && suspendAt(level, spanIndex, key);
  }
}
