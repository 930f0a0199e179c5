package io.cellgate.importer.input;

import static java.util.Objects.requireNonNullElse;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a field of a file into the value that an INSERT would give its column. It refuses what
 * INSERT would accept with another meaning, such as the date 01/02/03. Thread-safe.
 */
public final class FieldConverter {
  private static final int MAX_PLAIN_DIGITS = 18;
  private static final int UUID_BYTES = 16;
  private static final Pattern YEAR_FIRST =
      Pattern.compile("\\d{4}\\p{Punct}.*|\\d{8}(T?\\d{6}.*)?");
  private static final Pattern SHORT_OFFSET =
      Pattern.compile("(.*:\\d\\d(?:\\.\\d+)?) ?(?:Z|UTC|([+-]\\d\\d):?(\\d\\d)?)");
  private static final Pattern HEXADECIMAL_PREFIX = Pattern.compile("^(0x|\\\\x)");

  private final ColumnDefinition column;
  private final TypeKind kind;
  private final boolean isParquet;
  private final boolean hasDecimalComma;
  private final @Nullable DateTimeFormatter dateFormat;

  public FieldConverter(ColumnDefinition column, InputFile file, TextOptions options) {
    TextOptions applied = file.isExported() ? TextOptions.DEFAULT : options;
    this.column = column;
    this.kind = column.type().kind();
    this.isParquet = file.format() == InputFile.Format.PARQUET;
    this.hasDecimalComma = applied.hasDecimalComma();
    this.dateFormat =
        applied.datePattern() == null ? null : createDateFormat(applied.datePattern());
  }

  /** Throws {@link IllegalArgumentException} if {@code pattern} is invalid. */
  public static DateTimeFormatter createDateFormat(String pattern) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .appendPattern(pattern)
        .parseDefaulting(ChronoField.ERA, 1)
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** Returns whether {@code field} is of a CSV file, and has no characters but spaces. */
  public static boolean isBlank(@Nullable Object field) {
    return field == CsvSource.Ambiguous.EMPTY || (field instanceof String text && text.isBlank());
  }

  /** Throws {@link InvalidInputException}, without the field's location. */
  public @Nullable Object convertField(@Nullable Object field) {
    boolean isText = kind.getFamily().isStringOrBytes() && kind != TypeKind.JSON;
    return switch (field) {
      case null -> null;
      case String text -> convertText(text);
      case CsvSource.Ambiguous.EMPTY -> isText && !column.nullable() ? convertText("") : null;
      case CsvSource.Ambiguous.NULL_WORD -> {
        if (isText && column.nullable()) {
          throw createError(
              "NULL", "can be a word or no value; pass --null NULL, or --null '' to keep the word");
        }
        yield isText ? convertText("NULL") : null;
      }
      case Long micros when kind == TypeKind.TIME -> Duration.of(micros, ChronoUnit.MICROS);
      case Long _ -> field;
      case UUID id ->
          kind.getFamily() == TypeFamily.BYTES && column.type().length() == UUID_BYTES
              ? HexFormat.of().parseHex(id.toString().replace("-", ""))
              : id.toString();
      case byte[] bytes when kind == TypeKind.JSON ->
          Assignment.convert(SqlType.STRING, bytes, column.name());
      case Number number -> requireFitting(number);
      default -> field;
    };
  }

  private @Nullable Object convertText(String text) {
    TypeFamily family = kind.getFamily();
    if (family == TypeFamily.BYTES && !isParquet) {
      return parseHexadecimal(text);
    }
    if (family.isStringOrBytes() && kind != TypeKind.JSON) {
      return text;
    }
    String stripped = text.strip();
    if (stripped.isEmpty()) {
      return null;
    }
    return switch (family) {
      case INTEGER -> parseInteger(stripped);
      case DECIMAL, FLOATING_POINT -> replaceDecimalComma(stripped);
      case DATETIME ->
          dateFormat == null ? normalizeDate(stripped) : parseDate(stripped, dateFormat);
      case NULL, STRING, BYTES, TIME -> stripped;
    };
  }

  private byte[] parseHexadecimal(String text) {
    try {
      return HexFormat.of().parseHex(HEXADECIMAL_PREFIX.matcher(text).replaceFirst(""));
    } catch (IllegalArgumentException _) {
      throw createError(text, "is not hexadecimal, as a binary value must be");
    }
  }

  private Object parseInteger(String text) {
    if (isPlainInteger(text)) {
      return Long.parseLong(text);
    }
    if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
      return text.equalsIgnoreCase("true") ? 1L : 0L;
    }
    String number = replaceDecimalComma(text);
    if (number.contains("e") || number.contains("E")) {
      throw createError(
          text, "has an exponent, so a spreadsheet may have rounded it; write all its digits");
    }
    if (number.matches(".*\\.000")) {
      throw createError(text, "can have a thousands separator or decimals; write only its digits");
    }
    return Numbers.toDecimal(requireFitting(Numbers.toDecimal(number)))
        .setScale(0, RoundingMode.UNNECESSARY);
  }

  private static boolean isPlainInteger(String text) {
    for (int index = text.length() > 1 && text.charAt(0) == '-' ? 1 : 0;
        index < text.length();
        index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return text.length() <= MAX_PLAIN_DIGITS;
  }

  private String replaceDecimalComma(String text) {
    String number = hasDecimalComma ? text.replace(',', '.') : text;
    if (!Numbers.isNumber(number) || (hasDecimalComma && text.contains("."))) {
      throw createError(
          text,
          "is not a number; write it without thousands separators or units"
              + (!hasDecimalComma && text.contains(",")
                  ? ", and pass --decimal-comma if its comma precedes decimals"
                  : ""));
    }
    return number;
  }

  private Number requireFitting(Number number) {
    if (!(number instanceof BigDecimal) && !Double.isFinite(number.doubleValue())) {
      throw createError(number.toString(), "is no value in SQL; write NULL instead");
    }
    if (kind.getFamily() == TypeFamily.INTEGER
        && Numbers.toDecimal(number).stripTrailingZeros().scale() > 0) {
      throw createError(number.toString(), "is not an integer");
    }
    return number;
  }

  /** Rewrites the UTC offsets of ISO 8601 in the one form that SQL has. */
  private String normalizeDate(String text) {
    if (!YEAR_FIRST.matcher(text).matches()) {
      throw createError(
          text,
          "does not start with a year of four digits; describe it, as in --date-format 'd/M/yyyy[ H:mm]'");
    }
    boolean mayHaveOffset = text.length() > "2030-01-31 12:00:00".length() || text.endsWith("Z");
    Matcher offset = mayHaveOffset ? SHORT_OFFSET.matcher(text) : null;
    return offset != null && offset.matches()
        ? offset.group(1)
            + requireNonNullElse(offset.group(2), "+00")
            + ":"
            + requireNonNullElse(offset.group(3), "00")
        : text;
  }

  private Object parseDate(String text, DateTimeFormatter format) {
    try {
      TemporalAccessor parsed = format.parse(text);
      if (parsed.isSupported(ChronoField.INSTANT_SECONDS)) {
        return LocalDateTime.ofInstant(Instant.from(parsed), ZoneOffset.UTC);
      }
      LocalTime time = parsed.query(TemporalQueries.localTime());
      if (time == null && parsed.isSupported(ChronoField.HOUR_OF_AMPM)) {
        throw createError(text, "has a time without AM or PM; write H for hours in --date-format");
      }
      return LocalDate.from(parsed).atTime(requireNonNullElse(time, LocalTime.MIDNIGHT));
    } catch (DateTimeException _) {
      if (YEAR_FIRST.matcher(text).matches()) {
        return normalizeDate(text);
      }
      throw createError(text, "is not a valid date in the form of --date-format");
    }
  }

  private InvalidInputException createError(String text, String problem) {
    return new InvalidInputException(
        "%s in column '%s' %s".formatted(Assignment.quote(text), column.name(), problem));
  }
}
