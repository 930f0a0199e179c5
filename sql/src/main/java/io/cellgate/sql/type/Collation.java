package io.cellgate.sql.type;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.codec.CodedEnum;
import io.cellgate.sql.SqlError;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How strings compare, sort and hash. Keys derived from collations are stored, so weights come from
 * tables in this package, never from the JDK.
 */
public enum Collation implements CodedEnum {
  BINARY(0, "binary", 63, false),
  /** What the first release stored as utf8mb4_0900_ai_ci. The name and number are MariaDB's. */
  AI_CI_1400(1, "utf8mb4_uca1400_nopad_ai_ci", 2308, false),
  GENERAL_CI(2, "utf8mb4_general_ci", 45, true),
  UNICODE_CI(3, "utf8mb4_unicode_ci", 224, true),
  BIN(4, "utf8mb4_bin", 46, true),
  BIN_0900(5, "utf8mb4_0900_bin", 309, false),
  AI_CI_0900(6, "utf8mb4_0900_ai_ci", 255, false),
  UTF8MB3_GENERAL_CI(7, "utf8mb3_general_ci", 33, true),
  UTF8MB3_UNICODE_CI(8, "utf8mb3_unicode_ci", 192, true),
  UTF8MB3_BIN(9, "utf8mb3_bin", 83, true),
  ASCII_GENERAL_CI(10, "ascii_general_ci", 11, true),
  ASCII_BIN(11, "ascii_bin", 65, true);

  private static final Set<String> MYSQL_CHARACTER_SETS =
      Set.of(
          """
          armscii8 ascii big5 cp1250 cp1251 cp1256 cp1257 cp850 cp852 cp866 cp932 dec8 eucjpms
          euckr gb18030 gb2312 gbk geostd8 greek hebrew hp8 keybcs2 koi8r koi8u latin1 latin2
          latin5 latin7 macce macroman sjis swe7 tis620 ucs2 ujis utf16 utf16le utf32 utf8mb3
          utf8mb4
          """
              .split("\\s+"));

  public static final Collation DEFAULT = AI_CI_0900;

  private static final int MAX_ONE_BYTE_WEIGHT = 0x7F;
  private static final int MAX_TWO_BYTE_WEIGHT = 0x3FFF;
  private static final int SEARCH_STEPS = 8;

  /** A key with fewer steps is not charged, because all rows of an INSERT share one budget. */
  private static final int KEY_CHARGE_STEPS = 8 << 10;

  private static final int MAX_WEIGHT_BYTES = 3;
  private static final int KEY_CHARGE_BYTES = 64 << 10;
  private static final int PADDING_THEN_LOWER = 1;
  private static final int PADDING_TO_END = 2;
  private static final int PADDING_THEN_HIGHER = 3;

  private final int code;
  private final String sqlName;
  private final int id;
  private final boolean padsSpaces;

  Collation(int code, String sqlName, int id, boolean padsSpaces) {
    this.code = code;
    this.sqlName = sqlName;
    this.id = id;
    this.padsSpaces = padsSpaces;
  }

  @Override
  public int getCode() {
    return code;
  }

  /** Returns the named collation. */
  public static Collation forName(String name) {
    String canonical = name.toLowerCase(Locale.ROOT).replaceFirst("^utf8_", "utf8mb3_");
    for (Collation collation : values()) {
      if (collation.sqlName.equals(canonical)) {
        return collation;
      }
    }
    String description =
        "'%s'; cellgate has %s"
            .formatted(name, Arrays.stream(values()).map(Collation::getName).toList());
    throw MYSQL_CHARACTER_SETS.contains(canonical.replaceFirst("(_\\w+)?_(ci|cs|ks|bin)$", ""))
            && canonical.contains("_")
        ? SqlError.unsupported("the collation " + description)
        : SqlError.UNKNOWN_COLLATION.toException("Unknown collation: " + description);
  }

  /** Returns the default collation of {@code characterSet}. */
  public static Collation forCharacterSet(String characterSet) {
    return switch (characterSet.toLowerCase(Locale.ROOT)) {
      case "utf8mb4" -> DEFAULT;
      case "utf8", "utf8mb3" -> UTF8MB3_GENERAL_CI;
      case "ascii" -> ASCII_GENERAL_CI;
      case "binary" -> BINARY;
      default -> {
        String description = "'" + characterSet + "'; use utf8mb4 or binary";
        throw MYSQL_CHARACTER_SETS.contains(characterSet.toLowerCase(Locale.ROOT))
            ? SqlError.unsupported("the character set " + description)
            : SqlError.UNKNOWN_CHARACTER_SET.toException("Unknown character set: " + description);
      }
    };
  }

  public String getName() {
    return sqlName;
  }

  public String getCharacterSet() {
    return this == BINARY ? sqlName : sqlName.substring(0, sqlName.indexOf('_'));
  }

  /** Returns the utf8mb4 collation that gives the same keys to the characters of this one. */
  public Collation getSuperset() {
    return switch (this) {
      case UTF8MB3_GENERAL_CI, ASCII_GENERAL_CI -> GENERAL_CI;
      case UTF8MB3_UNICODE_CI -> UNICODE_CI;
      case UTF8MB3_BIN, ASCII_BIN -> BIN;
      default -> this;
    };
  }

  /** Returns whether every string of {@code other} is one of this collation, with the same key. */
  public boolean includes(Collation other) {
    return getSuperset() == other.getSuperset()
        && getMaxCharacterBytes() >= other.getMaxCharacterBytes();
  }

  public int getMaxCharacterBytes() {
    return switch (this) {
      case BINARY, ASCII_GENERAL_CI, ASCII_BIN -> 1;
      case UTF8MB3_GENERAL_CI, UTF8MB3_UNICODE_CI, UTF8MB3_BIN -> 3;
      default -> 4;
    };
  }

  /** Returns whether the character set has {@code codePoint}. */
  public boolean hasCharacter(int codePoint) {
    return getSuperset() == this
        || codePoint <= (getMaxCharacterBytes() == 1 ? Byte.MAX_VALUE : Character.MAX_VALUE);
  }

  public boolean hasCharacters(String text) {
    return getSuperset() == this || text.codePoints().allMatch(this::hasCharacter);
  }

  /** Returns MySQL's number for this collation. */
  public int getId() {
    return id;
  }

  /** Returns whether trailing spaces are insignificant. */
  public boolean padsSpaces() {
    return padsSpaces;
  }

  public boolean isCaseSensitive() {
    return getTable() == null;
  }

  /** Returns whether MySQL's comparison ignores an incomplete last character, as UCA's do. */
  public boolean ignoresIncompleteCharacter() {
    return !isCaseSensitive() && getSuperset() != GENERAL_CI;
  }

  /** Compares in the order of {@link #appendKey}, and reads only up to the first difference. */
  public int compare(String left, String right) {
    if (left.equals(right)) {
      return 0;
    }
    WeightCursor leftCursor = new WeightCursor(this, left);
    WeightCursor rightCursor = new WeightCursor(this, right);
    int endWeight = padsSpaces ? getSpaceWeight() : -1;
    int order = 0;
    while (order == 0 && !(leftCursor.isAtEnd() && rightCursor.isAtEnd())) {
      leftCursor.skipCommonCharacters(rightCursor);
      order = Integer.compare(leftCursor.readWeight(endWeight), rightCursor.readWeight(endWeight));
    }
    leftCursor.chargeSteps();
    rightCursor.chargeSteps();
    return order;
  }

  /** Returns whether two characters are equal, as LIKE compares them. */
  public boolean areCharactersEqual(int leftCodePoint, int rightCodePoint) {
    WeightTable table = getTable();
    // UCA 4.0.0 gives all supplementary characters one weight, which LIKE does not use.
    boolean comparesCodePoints =
        getSuperset() == UNICODE_CI
            && Math.max(leftCodePoint, rightCodePoint) > Character.MAX_VALUE;
    return leftCodePoint == rightCodePoint
        || (table != null
            && !comparesCodePoints
            && Arrays.equals(table.getWeights(leftCodePoint), table.getWeights(rightCodePoint)));
  }

  /** Returns an array that the caller must not modify; it is empty for an ignorable character. */
  public int[] getWeights(int codePoint) {
    WeightTable table = getTable();
    return table == null ? new int[] {codePoint} : table.getWeights(codePoint);
  }

  /** Returns the {@link ValueBudget} steps of looking up the weights of {@code codePoint}. */
  public int getLookupSteps(int codePoint) {
    return codePoint < WeightTable.DIRECT_LOOKUP_SIZE || isCaseSensitive() ? 1 : SEARCH_STEPS;
  }

  /** Appends a prefix-free key whose unsigned byte order is the order of this collation. */
  public void appendKey(ByteWriter writer, String text) {
    appendKeyPrefix(writer, text);
    if (padsSpaces) {
      appendWeight(writer, getSpaceWeight());
    }
    writer.writeByte(padsSpaces ? PADDING_TO_END : 0);
  }

  /** Appends the bytes that start the key of every string that starts with {@code text}. */
  public void appendKeyPrefix(ByteWriter writer, String text) {
    WeightTable table = getTable();
    int spaceWeight = getSpaceWeight();
    int spaceCount = 0;
    int[] codePointWeight = new int[1];
    long chargedSize = writer.getSize() + (long) MAX_WEIGHT_BYTES * text.length();
    int unchargedStepCount = 0;
    for (int offset = 0; offset < text.length(); ) {
      // A character can have eight weights, so the length of the text does not bound its key well.
      if (writer.getSize() - chargedSize > KEY_CHARGE_BYTES) {
        chargedSize += KEY_CHARGE_BYTES;
        // The writer's array doubles, and is then copied.
        ValueBudget.reserveBytes(3L * writer.getSize());
      }
      int codePoint = text.codePointAt(offset);
      offset += Character.charCount(codePoint);
      codePointWeight[0] = codePoint;
      int previousSize = writer.getSize();
      for (int weight : table == null ? codePointWeight : table.getWeights(codePoint)) {
        if (padsSpaces && weight == spaceWeight) {
          spaceCount++;
          continue;
        }
        // A shorter string compares as if padded, so a space sorts by what follows the spaces.
        for (; spaceCount > 0; spaceCount--) {
          appendWeight(writer, spaceWeight);
          writer.writeByte(weight < spaceWeight ? PADDING_THEN_LOWER : PADDING_THEN_HIGHER);
        }
        appendWeight(writer, weight);
      }
      // A step for each byte also bounds the size of all keys of one row.
      unchargedStepCount += Math.max(getLookupSteps(codePoint), writer.getSize() - previousSize);
      if (unchargedStepCount > KEY_CHARGE_STEPS) {
        ValueBudget.chargeSteps(unchargedStepCount);
        unchargedStepCount = 0;
      }
    }
  }

  /** Moves {@code reader} past a key that {@link #appendKey} wrote. */
  public void skipKey(ByteReader reader) {
    int spaceWeight = getSpaceWeight();
    for (int firstByte = reader.readByte(); firstByte != 0; firstByte = reader.readByte()) {
      int weight = readWeight(firstByte, reader);
      if (padsSpaces && weight == spaceWeight && reader.readByte() == PADDING_TO_END) {
        return;
      }
    }
  }

  private static int readWeight(int firstByte, ByteReader reader) {
    if (firstByte <= MAX_ONE_BYTE_WEIGHT) {
      return firstByte - 1;
    }
    int weight = (firstByte & 0x3F) << 8 | reader.readByte();
    return firstByte < 0xC0 ? weight : weight << 8 | reader.readByte();
  }

  private int getSpaceWeight() {
    WeightTable table = getTable();
    return table == null ? ' ' : table.getWeights(' ')[0];
  }

  /** Writes one to three bytes, the first of which is above the terminator 0. */
  private static void appendWeight(ByteWriter writer, int weight) {
    if (weight < MAX_ONE_BYTE_WEIGHT) {
      writer.writeByte(weight + 1);
    } else if (weight <= MAX_TWO_BYTE_WEIGHT) {
      writer.writeByte(0x80 | (weight >> 8)).writeByte(weight);
    } else {
      writer.writeByte(0xC0 | (weight >> 16)).writeByte(weight >> 8).writeByte(weight);
    }
  }

  /** Returns null if the weight of a character is its code point. */
  private @Nullable WeightTable getTable() {
    return switch (this) {
      case AI_CI_0900 -> WeightTable.Uca900.TABLE;
      case AI_CI_1400 -> WeightTable.Uca1400.TABLE;
      case GENERAL_CI, UTF8MB3_GENERAL_CI, ASCII_GENERAL_CI -> WeightTable.General.TABLE;
      case UNICODE_CI, UTF8MB3_UNICODE_CI -> WeightTable.Uca400.TABLE;
      case BINARY, BIN, BIN_0900, UTF8MB3_BIN, ASCII_BIN -> null;
    };
  }
}
