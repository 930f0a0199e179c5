package io.cellgate.binlog.event;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.node.state.BeforeImages;
import io.cellgate.sql.catalog.LoggedTables;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BinlogEncoderTest {
  /**
   * Each line has a file number, an offset, a GTID and one event. Never change it: a new format
   * gets a new file. mysqlbinlog 8.4 has decoded these bytes to the rows of {@link #createChanges}.
   */
  private static final Path GOLDEN_FILE = Path.of("src/test/resources/format-1.txt");

  private static final byte EPOCH = 7;
  private static final BinlogFile FIRST_FILE =
      new BinlogFile(
          UUID.fromString("3e11fa47-71ca-11e1-9e33-c80aa9429562"),
          5,
          0,
          BinlogFile.FIRST_GTID,
          0,
          SECONDS.toNanos(1_800_000_000));

  private static final TableDefinition SEATS =
      createTable(
          1,
          "seats",
          List.of(SqlType.BIGINT, SqlType.BIGINT),
          new IndexDefinition(1, "seat", List.of(1), true, true));

  private static final TableDefinition TYPES =
      createTable(
          2,
          "types",
          List.of(
              SqlType.ofInteger(TypeKind.TINYINT, false),
              SqlType.ofInteger(TypeKind.SMALLINT, true),
              SqlType.ofInteger(TypeKind.MEDIUMINT, false),
              SqlType.ofInteger(TypeKind.INT, false),
              SqlType.UNSIGNED_BIGINT,
              new SqlType(TypeKind.BIT, 1, 0, true, Collation.BINARY, List.of()),
              SqlType.of(TypeKind.DECIMAL, 14, 4),
              SqlType.FLOAT,
              SqlType.DOUBLE,
              SqlType.ofString(TypeKind.CHAR, 100, Collation.DEFAULT),
              SqlType.ofString(TypeKind.VARCHAR, 10, Collation.ASCII_BIN),
              SqlType.ofString(TypeKind.TEXT, 65_535, Collation.BIN),
              SqlType.of(TypeKind.BINARY, 2, 0),
              SqlType.of(TypeKind.VARBINARY, 300, 0),
              SqlType.of(TypeKind.BLOB, 255, 0),
              SqlType.JSON,
              new SqlType(TypeKind.ENUM, 0, 0, false, Collation.DEFAULT, List.of("a", "b")),
              SqlType.DATE,
              SqlType.ofTime(3),
              SqlType.ofDateTime(6),
              SqlType.of(TypeKind.TIMESTAMP, 0, 1),
              SqlType.BIGINT));

  private static final Object[] TYPED_ROW = {
    -1L,
    65_535L,
    -2L,
    3L,
    new BigDecimal("18446744073709551615"),
    1L,
    new BigDecimal("-1234567890.1234"),
    0.5f,
    -0.25,
    "é",
    "ascii",
    "text",
    new byte[] {1, 0},
    new byte[] {2},
    new byte[] {3},
    "{\"a\": [1, 70000, 0.5, 1.50, null, true], \"bb\": \"c\"}",
    "b",
    LocalDate.of(2024, 2, 29),
    Duration.ofMillis(-3_723_004),
    LocalDateTime.of(2024, 2, 29, 1, 2, 3, 4000),
    LocalDateTime.of(2001, 9, 9, 1, 46, 40, 500_000_000),
    null
  };

  private final List<String> lines = new ArrayList<>();
  private long fileNumber = FIRST_FILE.number();

  @Test
  void eventsEqualTheGoldenFile() throws IOException, InterruptedException {
    createEncoder(FIRST_FILE).addChanges(createChanges(), SECONDS.toNanos(30));

    assertThat(lines).isEqualTo(Files.readAllLines(GOLDEN_FILE));
  }

  @Test
  void divisionIntoBatchesChangesNoByte() throws IOException, InterruptedException {
    BinlogEncoder encoder = createEncoder(FIRST_FILE);

    for (long position = 0; position <= SECONDS.toNanos(30); position += SECONDS.toNanos(1) / 2) {
      encoder.addChanges(createChanges(), position);
    }

    assertThat(lines).isEqualTo(Files.readAllLines(GOLDEN_FILE));
  }

  @Test
  void laterFileNeedsOnlyItsCheckpoint() throws IOException, InterruptedException {
    BinlogEncoder first = createEncoder(FIRST_FILE);
    first.addChanges(createChanges(), SECONDS.toNanos(11));
    lines.clear();

    createEncoder(first.getFile()).addChanges(createChanges(), SECONDS.toNanos(30));

    assertThat(lines)
        .isEqualTo(
            Files.readAllLines(GOLDEN_FILE).stream()
                .filter(line -> !line.startsWith("5 "))
                .toList());
  }

  @Test
  void rowWithoutBeforeImageEndsTheBinlog() {
    ShardChange logged = createChange(1, 0, SEATS, null, new Object[] {1L, 1L});
    ShardChange unlogged =
        new ShardChange(logged.position(), logged.id(), 0, logged.writes(), List.of());

    assertThatThrownBy(
            () -> createEncoder(FIRST_FILE).addChanges(List.of(unlogged), Long.MAX_VALUE))
        .isInstanceOf(BinlogEndedException.class)
        .hasMessageContaining("'app.seats'");
  }

  @Test
  void newEpochOrRestoreEndsTheBinlog() throws InterruptedException {
    byte[] settingKey = {0, 'o', 'b'};
    BinlogEncoder encoder = createEncoder(FIRST_FILE);
    encoder.addChanges(
        List.of(createCatalogChange(1, settingKey, new byte[] {1, EPOCH, 60})), SECONDS.toNanos(1));

    for (ShardChange change :
        List.of(
            createCatalogChange(2, settingKey, new byte[] {1, EPOCH + 1, 60}),
            createCatalogChange(3, settingKey, null),
            createCatalogChange(4, new byte[] {0, 'x'}, new byte[] {1}))) {
      assertThatThrownBy(() -> encoder.addChanges(List.of(change), change.position()))
          .isInstanceOf(BinlogEndedException.class);
    }
  }

  private static List<ShardChange> createChanges() {
    byte[] ddl =
        new ByteWriter()
            .writeByte(1)
            .writeLong(1_800_000_011_000_123L)
            .writeVarInt(1)
            .writeString("app")
            .writeString("ALTER TABLE `seats` COMMENT = 'changed'")
            .toByteArray();
    return List.of(
        createChange(1, 0, SEATS, null, new Object[] {1L, 10L}),
        createChange(1, 1, SEATS, null, new Object[] {2L, 20L}),
        // It depends on no earlier transaction.
        createChange(2, 2, TYPES, null, TYPED_ROW),
        // It changes no value, and gets no GTID.
        createChange(3, 0, SEATS, new Object[] {1L, 10L}, new Object[] {1L, 10L}),
        // The first update takes the second one's unique value, at the file's last position.
        createChange(11, 0, SEATS, new Object[] {1L, 10L}, new Object[] {1L, 20L}),
        createChange(11, 1, SEATS, new Object[] {2L, 20L}, new Object[] {2L, 30L}),
        createCatalogChange(12, new byte[] {0, 'q'}, ddl),
        createChange(13, 2, TYPES, TYPED_ROW, null));
  }

  /** The changes of one second are one transaction. */
  private static ShardChange createChange(
      int seconds, int shard, TableDefinition table, Object[] before, Object[] after) {
    byte[] oldRow = before == null ? null : RowFormat.encode(table, before);
    byte[] newRow = after == null ? null : RowFormat.encode(table, after);
    StoredRow row = new StoredRow(table).reset(newRow == null ? oldRow : newRow);
    List<Write> writes =
        List.of(new Write(Keys.encodeKey(table, table.getPrimaryKey(), row), newRow));
    return new ShardChange(
        SECONDS.toNanos(seconds),
        createId(),
        shard,
        writes,
        List.of(),
        BeforeImages.encode(writes, key -> new Write(key, oldRow)));
  }

  private static ShardChange createCatalogChange(int seconds, byte[] key, byte[] value) {
    return new ShardChange(
        SECONDS.toNanos(seconds), createId(), 0, List.of(new Write(key, value)), List.of());
  }

  private static TransactionId createId() {
    return TransactionId.readFrom(new ByteReader(new byte[32]));
  }

  private static TableDefinition createTable(
      long id, String name, List<SqlType> types, IndexDefinition... secondaryIndexes) {
    List<IndexDefinition> indexes = new ArrayList<>(List.of(secondaryIndexes));
    indexes.addFirst(IndexDefinition.ofPrimaryKey(List.of(0)));
    List<ColumnDefinition> columns =
        IntStream.range(0, types.size())
            .mapToObj(column -> ColumnDefinition.of("c" + column, types.get(column), column > 0))
            .toList();
    return new TableDefinition(id, "app", name, columns, indexes, 0, Collation.DEFAULT, "");
  }

  private BinlogEncoder createEncoder(BinlogFile file) {
    byte[] tables =
        new ByteWriter().writeList(List.of(SEATS, TYPES), TableDefinition::writeTo).toByteArray();
    return new BinlogEncoder(
        EPOCH,
        file,
        file.startPosition(),
        LoggedTables.readFrom(new ByteReader(tables)),
        new BinlogEncoder.Listener() {
          @Override
          public BinlogFile startFile(BinlogFile next) {
            fileNumber = next.number();
            return next;
          }

          @Override
          public void addEvents(ByteBuf events, long offset, long gtid) {
            for (int index = 0, size; index < events.writerIndex(); index += size) {
              size = EventWriter.getEventSize(events, index);
              lines.add(
                  "%d %d %d %s"
                      .formatted(
                          fileNumber,
                          offset + index,
                          gtid,
                          ByteBufUtil.hexDump(events, index, size)));
            }
          }
        });
  }
}
