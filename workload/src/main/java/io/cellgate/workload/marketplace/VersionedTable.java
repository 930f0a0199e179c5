package io.cellgate.workload.marketplace;

import java.util.HexFormat;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The tables that are updated in place. A row's contents follow from its key and version. */
public enum VersionedTable {
  BUYERS("buyer_id", "loyalty_points", "address"),
  LISTINGS("listing_id", "price_cents", "title");

  static final int TEXT_LENGTH = 96;

  private final String keyColumn;
  private final String amountColumn;
  private final String textColumn;

  VersionedTable(String keyColumn, String amountColumn, String textColumn) {
    this.keyColumn = keyColumn;
    this.amountColumn = amountColumn;
    this.textColumn = textColumn;
  }

  public String getTableName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the only correct contents of row {@code key} at {@code version}. */
  public VersionedRow createRow(long key, long version) {
    RandomGenerator random = new SplittableRandom(key * 2 + ordinal());
    long initialAmount = random.nextLong(100, 100_000);
    byte[] textBytes = new byte[TEXT_LENGTH / 2];
    random.nextBytes(textBytes);
    return new VersionedRow(
        key,
        version,
        initialAmount + version * getAmountStep(key),
        HexFormat.of().formatHex(textBytes));
  }

  /** Returns what each update of row {@code key} adds to its amount column. */
  static long getAmountStep(long key) {
    return 1 + key % 97;
  }

  String getKeyColumn() {
    return keyColumn;
  }

  String getAmountColumn() {
    return amountColumn;
  }

  String getTextColumn() {
    return textColumn;
  }

  /** Returns the column list in the order of {@link VersionedRow}'s components. */
  String getColumns() {
    return keyColumn + ", version, " + amountColumn + ", " + textColumn;
  }
}
