package io.cellgate.importer.input;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads RFC 4180 with a header. The delimiter is the one that divides the header into columns. */
final class CsvSource implements RecordSource {
  /** Unquoted fields whose meaning depends on their column. */
  enum Ambiguous {
    EMPTY,
    NULL_WORD
  }

  private static final String DELIMITERS = ",;\t|";
  private static final int BUFFER_BYTES = 64 << 10;

  /** Twice the largest row, since binary values are hexadecimal. */
  private static final int MAX_FIELD_LENGTH = 48 << 20;

  /** Replaces invalid bytes, so that their line is known. No valid text has a lone surrogate. */
  private static final char INVALID_BYTES = '\uDFFF';

  private static final Pattern ESCAPED_FORMULA = Pattern.compile("'+[=+\\-@\t\r\n]");

  private final InputFile file;
  private final TextOptions options;
  private final FileChannel channel;
  private final List<String> columnNames;
  private final Iterator<InputRecord> records;

  /** Whether the header has a space after each delimiter, which values then have too. */
  private final boolean isPadded;

  private int headerLineNumber;

  /** The first line of the record that is being read. */
  private long lineNumber;

  CsvSource(InputFile file, TextOptions options, Predicate<String> isColumn) throws IOException {
    this.file = file;
    this.options = options;
    this.channel = FileChannel.open(file.path());
    try {
      BufferedReader text = openText();
      String header = readHeader(text);
      char delimiter = chooseDelimiter(header, isColumn);
      isPadded = header.contains(delimiter + " ") && !header.matches(".*[" + delimiter + "][^ ].*");
      columnNames = splitHeader(header, delimiter);
      records =
          createBuilder(delimiter)
              .trimWhitespacesAroundQuotes(isPadded)
              .build(new Handler(), text)
              .iterator();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private BufferedReader openText() throws IOException {
    InputStream bytes = Channels.newInputStream(channel);
    return new BufferedReader(
        new InputStreamReader(
            file.name().toLowerCase(Locale.ROOT).endsWith(".gz")
                ? new GZIPInputStream(bytes, BUFFER_BYTES)
                : bytes,
            options
                .encoding()
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(String.valueOf(INVALID_BYTES))),
        BUFFER_BYTES);
  }

  /** Skips a byte order mark, empty lines and Excel's line that names the delimiter. */
  private String readHeader(BufferedReader text) throws IOException {
    while (true) {
      String line = text.readLine();
      if (line == null) {
        throw new InvalidInputException(file.name() + " has no header line");
      }
      String header =
          headerLineNumber++ == 0 && line.startsWith("\uFEFF") ? line.substring(1) : line;
      if (headerLineNumber > options.skippedLineCount()
          && !header.isBlank()
          && !header.matches("\"?sep=.\"?")) {
        requireDecoded(header.replace('\0', INVALID_BYTES), headerLineNumber);
        return header;
      }
    }
  }

  private char chooseDelimiter(String header, Predicate<String> isColumn) {
    return (char)
        (int)
            DELIMITERS
                .chars()
                .boxed()
                .max(
                    Comparator.<Integer>comparingLong(delimiter ->
                            splitHeader(header, (char) (int) delimiter).stream()
                                .filter(isColumn)
                                .count())
                        .thenComparingLong(
                            delimiter -> header.chars().filter(delimiter::equals).count()))
                .orElseThrow();
  }

  private List<String> splitHeader(String header, char delimiter) {
    try {
      return createBuilder(delimiter)
          .trimWhitespacesAroundQuotes(true)
          .ofSingleCsvRecord(header)
          .getFields()
          .stream()
          .map(name -> file.isExported() ? removeEscape(name) : name.strip())
          .toList();
    } catch (CsvParseException _) {
      return List.of(header);
    }
  }

  private static CsvReader.CsvReaderBuilder createBuilder(char delimiter) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .allowUnclosedQuote(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(MAX_FIELD_LENGTH);
  }

  private String removeEscape(String text) {
    return file.format() == InputFile.Format.ESCAPED_CSV
            && text.startsWith("'")
            && ESCAPED_FORMULA.matcher(text).lookingAt()
        ? text.substring(1)
        : text;
  }

  private void requireDecoded(String text, long lineNumber) {
    for (int index = text.indexOf(INVALID_BYTES);
        index >= 0;
        index = text.indexOf(INVALID_BYTES, index + 1)) {
      if (index == 0 || !Character.isHighSurrogate(text.charAt(index - 1))) {
        throw new InvalidInputException(
            "%s: the text is not %s; name its encoding, as in --encoding windows-1252 or --encoding UTF-16"
                .formatted(file.describeRecord(lineNumber), options.encoding()));
      }
    }
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public @Nullable InputRecord readRecord() {
    try {
      return records.hasNext() ? records.next() : null;
    } catch (UncheckedIOException e) {
      throw file.createReadError(requireNonNull(e.getCause()));
    } catch (CsvParseException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      if (cause instanceof InvalidInputException invalid) {
        throw invalid;
      }
      throw new InvalidInputException(
          "%s: %s. A quote within a quoted field must be doubled"
              .formatted(
                  file.describeRecord(lineNumber),
                  String.valueOf(cause.getMessage()).replaceAll(" \\(record .*|\\.$", "")),
          e);
    }
  }

  @Override
  public long getReadBytes() {
    try {
      return channel.position();
    } catch (IOException e) {
      throw file.createReadError(e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw file.createReadError(e);
    }
  }

  private final class Handler extends AbstractBaseCsvCallbackHandler<InputRecord> {
    private final List<@Nullable Object> fields = new ArrayList<>();
    private int byteCount;

    @Override
    protected void handleBegin(long startingLineNumber) {
      lineNumber = headerLineNumber + startingLineNumber;
      fields.clear();
      byteCount = 0;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean isQuoted) {
      String text = new String(buffer, offset, length);
      requireDecoded(text, lineNumber);
      byteCount += length + 1;
      fields.add(isQuoted ? removeEscape(text) : readUnquoted(isPadded ? text.strip() : text));
    }

    private @Nullable Object readUnquoted(String text) {
      if (options.nullText() != null) {
        return text.equals(options.nullText()) ? null : text;
      }
      return switch (text) {
        case "" -> Ambiguous.EMPTY;
        case "NULL" -> Ambiguous.NULL_WORD;
        case "\\N" -> null;
        default -> text;
      };
    }

    @Override
    protected InputRecord buildRecord() {
      return new InputRecord(lineNumber, fields.toArray(), byteCount);
    }
  }
}
