package io.cellgate.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.importer.input.InputFile;
import io.cellgate.importer.input.InputRecord;
import io.cellgate.importer.input.InvalidInputException;
import io.cellgate.importer.input.RecordSource;
import io.cellgate.importer.input.TextOptions;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads CSV files as people save them, up to the values that an INSERT would get. */
class CsvInputTest {
  private static final TableDefinition TABLE =
      new TableDefinition(
          1,
          "app",
          "t",
          List.of(
              ColumnDefinition.of("id", SqlType.BIGINT, false),
              ColumnDefinition.of("name", SqlType.STRING, true),
              ColumnDefinition.of("price", SqlType.ofDecimal(2), true),
              ColumnDefinition.of("sold", SqlType.ofDateTime(0), true),
              ColumnDefinition.of("image", SqlType.BYTES, true)),
          List.of(IndexDefinition.ofPrimaryKey(List.of(0))),
          0,
          Collation.DEFAULT,
          "");

  @TempDir private Path directory;
  private String fileName = "t.csv";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,name\n1,Zoë\n2,\n",
        "id,name\r\n1,Zoë\r\n2,",
        "id,name\r1,Zoë\r2,\r",
        "\uFEFFID;Name\n1;Zoë\n2;\n",
        "sep=;\nid;name\n1;Zoë\n2;\n;\n;\n",
        "\n\nid\tname\n\n1\tZoë\n  \n2\t\\N\n\n",
        "\"id\"|\"name\"\n\"1\"|\"Zoë\"\n\" 2 \"|\n",
        "id, name\n1, \"Zoë\"\n2, \n",
        "id,name,,\n1.0,Zoë,,\n+2,,,\n"
      })
  void formsOfOneFileHaveEqualRows(String text) throws IOException {
    assertThat(readRows(text)).containsExactly("[1, Zoë]", "[2, null]");
  }

  @Test
  void quotedTextStaysAsItIs() throws IOException {
    assertThat(
            readRows(
                "id,name\n1,\"\"\n2,\"NULL\"\n3,\"\\N\"\n4,\" a,\"\"\r\nb\"\n5,'=1\n6,\uD83D\uDFFF"))
        .containsExactly(
            "[1, ]", "[2, NULL]", "[3, \\N]", "[4,  a,\"\r\nb]", "[5, '=1]", "[6, \uD83D\uDFFF]");
  }

  @Test
  void valuesOfOtherProgramsAreConverted() throws IOException {
    assertThat(
            readRows(
                """
                id,price,sold,image
                TRUE,NULL,2030-01-31T12:00:00Z,0x00ff
                false,"",2030-01-31 12:00:00.5+01,\\xAB
                """))
        .containsExactly(
            "[1, null, 2030-01-31T12:00:00+00:00, [0, -1]]",
            "[0, null, 2030-01-31 12:00:00.5+01:00, [-85]]");
  }

  @Test
  void optionsResolveAmbiguousValues() throws IOException {
    TextOptions options = new TextOptions(UTF_16, 2, "n/a", true, "d/M/yyyy[ H:mm]");
    String text =
        "\uFEFFSales\n\nid;name;price;sold\n1;NULL;1,50;01/02/2030 7:05\n2;n/a;n/a;2030-02-01\n";

    assertThat(readRows(text.getBytes(UTF_16LE), options))
        .containsExactly("[1, NULL, 1.50, 2030-02-01T07:05]", "[2, null, null, 2030-02-01]");
  }

  @Test
  void compressedFileIsRead() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write("id\n7\n".getBytes(UTF_8));
    }
    fileName = "t.csv.gz";

    assertThat(readRows(bytes.toByteArray(), TextOptions.DEFAULT)).containsExactly("[7]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      quoteCharacter = '`',
      textBlock =
          """
          ``                           ~ t.csv has no header line
          Sales 2030/id,name/1,a       ~ --skip-lines
          id,title/1,a                 ~ 'title', which is not a column
          id,ID/1,1                    ~ names column 'ID' twice
          name/a                       ~ lacks column 'id'
          id,name/1,a/2,b,c            ~ line 3: it has 3 fields, and the header has 2
          id,/1,a                      ~ line 2: field 2 has a value, but no name
          id,name/1,"a/b"/2,"c/3,d     ~ line 4: Unclosed quoted field
          id,name/1,"a"b"              ~ line 2: Unexpected character
          id,name/1,NULL               ~ line 2: 'NULL' in column 'name' can be a word
          id/1.5                       ~ is not an integer
          id/1.000                     ~ thousands separator
          id/1.23457E+15               ~ has an exponent
          id;price/1;1,50              ~ --decimal-comma
          id,price/1,$3                ~ is not a number
          id,sold/1,01-02-03           ~ --date-format
          id,image/1,abc               ~ is not hexadecimal
          """)
  void invalidOrAmbiguousInputIsNamed(String lines, String expectedMessage) {
    assertThatThrownBy(() -> readRows(lines.replace('/', '\n')))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void otherEncodingIsNamedWithItsLine() {
    String text = "id,name\n" + "1,a\n".repeat(50_000) + "2,Zoë\n";
    assertThatThrownBy(() -> readRows(text.getBytes(ISO_8859_1), TextOptions.DEFAULT))
        .hasMessageContainingAll("line 50002", "--encoding");
    assertThatThrownBy(() -> readRows(text.getBytes(UTF_16LE), TextOptions.DEFAULT))
        .hasMessageContainingAll("line 1", "--encoding");
  }

  private List<String> readRows(String text) throws IOException {
    return readRows(text.getBytes(UTF_8), TextOptions.DEFAULT);
  }

  private List<String> readRows(byte[] content, TextOptions options) throws IOException {
    InputFile file =
        new InputFile(
            "t",
            Files.write(directory.resolve(fileName), content),
            fileName,
            InputFile.Format.CSV,
            null);
    List<String> rows = new ArrayList<>();
    try (RecordSource source = file.openRecords(options, name -> TABLE.findColumn(name) >= 0)) {
      FileColumns columns = new FileColumns(file, source.getColumnNames(), TABLE, options);
      for (InputRecord record; (record = source.readRecord()) != null; ) {
        try {
          if (!columns.isSkipped(record)) {
            rows.add(Arrays.deepToString(columns.convertFields(record, 0)));
          }
        } catch (InvalidInputException e) {
          throw new InvalidInputException(
              file.describeRecord(record.number()) + ": " + e.getMessage(), e);
        }
      }
    }
    return rows;
  }
}
