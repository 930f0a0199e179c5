package io.cellgate.router.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.parser.NormalizedStatement;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.parser.StatementShape;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Parsed statements and their plans, shared by all connections and bounded by size. */
final class StatementCache {
  private static final long CAPACITY_BYTES = RouterMemory.PROCESS.getStatementCacheBytes();

  /** Estimates of the memory of a syntax tree and its plans. */
  private static final int ENTRY_OVERHEAD_BYTES = 4096;

  private static final int BYTES_PER_TEXT_BYTE = 64;

  /** {@code identity} is the shape of a text statement, or the text of a prepared one. */
  private record Key(Object identity, @Nullable String database) {}

  private record Entry(StatementTemplate template, int textLength) {}

  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CAPACITY_BYTES)
          .<Key, Entry>weigher((_, entry) -> estimateBytes(entry.textLength()))
          .build();

  StatementTemplate getTemplate(NormalizedStatement normalized, @Nullable String database) {
    StatementShape shape = normalized.getShape();
    Entry entry = shape == null ? null : entries.getIfPresent(new Key(shape, database));
    if (entry != null) {
      return entry.template();
    }
    StatementTemplate template = StatementTemplate.ofNormalized(normalized.parse(), database);
    if (shape != null) {
      entries.put(new Key(shape, database), new Entry(template, shape.getLength()));
    }
    return template;
  }

  StatementTemplate getPreparedTemplate(byte[] text, @Nullable String database) {
    Key key = new Key(ByteBuffer.wrap(text), database);
    Entry entry = entries.getIfPresent(key);
    if (entry != null) {
      return entry.template();
    }
    StatementTemplate template = new StatementTemplate(Parser.parse(text), database);
    // DDL can hold a password, and rarely runs twice.
    if (!(template.getStatement() instanceof DdlStatement)) {
      entries.put(key, new Entry(template, text.length));
    }
    return template;
  }

  private static int estimateBytes(int textLength) {
    return Math.clamp(ENTRY_OVERHEAD_BYTES + (long) BYTES_PER_TEXT_BYTE * textLength, 0, 1 << 30);
  }
}
