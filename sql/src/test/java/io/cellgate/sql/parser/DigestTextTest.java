package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DigestTextTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT t.a,  b FROM t WHERE id=7 /* trace 1 */;    | SELECT t.a, b FROM t WHERE id = ?
          SELECT a FROM t WHERE id IN (1)                    | SELECT a FROM t WHERE id IN (...)
          SELECT a FROM t WHERE id IN (-1, ?, x'00', 1e3)    | SELECT a FROM t WHERE id IN (...)
          INSERT t VALUES (1, 'a'), (NULL, "b"), (2.5, NULL) | INSERT t VALUES (...)
          CREATE USER ann IDENTIFIED BY 'secret'             | CREATE USER ann IDENTIFIED BY ?
          SET @@autocommit = 0                               | SET @@autocommit = ?
          SELECT `größe` FROM t WHERE a IS NULL              | SELECT `größe` FROM t WHERE a IS NULL
          """)
  void omitsValuesAndComments(String statement, String expected) {
    assertThat(formatDigest(statement)).isEqualTo(expected);
  }

  @Test
  void bulkInsertHasDigestOfOneRow() {
    assertThat(formatDigest("INSERT t VALUES (0, 0)" + ", (1, 'a')".repeat(100_000)))
        .isEqualTo("INSERT t VALUES (...)");
  }

  @Test
  void longStatementIsTruncated() {
    assertThat(formatDigest("SELECT a" + ", a".repeat(10_000))).hasSize(1028).endsWith(" ...");
  }

  private static String formatDigest(String statement) {
    byte[] text = statement.getBytes(UTF_8);
    return DigestText.formatStatement(text, 0, text.length);
  }
}
