package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NormalizerTest {
  private static final Pattern PARAMETER = Pattern.compile("Parameter\\[index=(\\d+)]");
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT a , 1 , 'x' FROM t WHERE a = 1 AND b IN ( 'x' , 2.5 , 1e3 , 0x41 ) ORDER BY 1 LIMIT 5 , 6",
          "SELECT TRIM( 'x' FROM 'y' ) , SUM( a + 1 ) FROM t JOIN u ON t . a = 2 GROUP BY 1 HAVING a > 3 LIMIT 4",
          "SELECT a FROM t WHERE CAST( 1 AS DECIMAL( 9 , 2 ) ) = ROUND( a , 2 ) AND d > DATE '2020-01-01' - INTERVAL 3 DAY",
          "INSERT INTO t ( a , b ) VALUES ( - 1 , _binary 'x' ) , ( NULL , NOW( 6 ) ) ON DUPLICATE KEY UPDATE a = a + 1",
          "UPDATE t SET a = 'it''s' /* c */ WHERE b LIKE 'x' ESCAPE '!' /*!50000 AND c = 1 */ ORDER BY a + 1 LIMIT 2",
          "CREATE TABLE t ( a INT DEFAULT - 1 , b VARCHAR( 9 ) , KEY k ( a ) ) COMMENT = 'x' PARTITION BY KEY ( a )",
          "ALTER TABLE t ADD COLUMN c INT , RENAME TO u ; SET @a = @@global . b , NAMES utf8",
          "GRANT SELECT ON * . * TO 'u' @ '%' ; SHOW FULL COLUMNS FROM t LIKE 'a'");

  private final Normalizer normalizer = new Normalizer();

  @Test
  void cachesASetWithoutUserVariablesAndOtherStringsThanAToken() {
    NormalizedStatement statement = normalizeText("set Position_Token='cg1.x'");
    assertThat(statement.getParameters()).containsExactly(Literal.ofString("cg1.x"));
    assertThat(statement.getShape()).isEqualTo(normalizeText("set Position_Token='y'").getShape());
    assertThat(normalizeText("SET autocommit = 0").getShape()).hasToString("SET autocommit = 0");
    assertThat(
            List.of(
                "SET PASSWORD = 'secret'",
                "SET NAMES 'utf8mb4'",
                "SET @position_token = 'x'",
                "SET sql_mode = ''",
                "SET position_token = @saved",
                "SET position_token = 'x', time_zone = 'UTC'"))
        .allSatisfy(text -> assertThat(normalizeText(text).getShape()).isNull());
  }

  @Test
  void earlierStatementsDoNotChangeTheResult() {
    String columns = "SELECT 1, `customer`.`id`, `customer`.`first_name`, 'x' ";
    List<String> starts =
        List.of(
            columns + "FROM t WHERE",
            columns + "/* c */ FROM t /* d */ WHERE",
            columns + "FROM t JOIN u ON a = 5 WHERE",
            columns + ", (SELECT a FROM u WHERE",
            columns + "FROM t /*!50000 WHERE",
            columns + ", @WHERE",
            columns.replace("1", "/*+ MAX_EXECUTION_TIME(5) */ 1") + "FROM t WHERE",
            "COMMIT",
            "COMMIT; " + columns + "FROM t WHERE");
    List<String> tokens =
        List.of(" ", " a", "x", " = ", "7", "'y'", "(", ")", ";", "*/", "/* e */", " LIMIT ", "?");
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 50_000; step++) {
      StringBuilder text = new StringBuilder(starts.get(random.nextInt(starts.size())));
      random.ints(random.nextInt(6), 0, tokens.size()).mapToObj(tokens::get).forEach(text::append);
      byte[] bytes = (text + " ".repeat(random.nextInt(2) * 512)).getBytes(UTF_8);
      assertThat(describeStatements(normalizer, bytes))
          .as(text.toString())
          .isEqualTo(describeStatements(new Normalizer(), bytes));
    }
  }

  private static String describeStatements(Normalizer target, byte[] text) {
    StringBuilder description = new StringBuilder();
    try {
      for (int offset = 0; offset < text.length; ) {
        NormalizedStatement statement = target.normalize(text, offset, text.length);
        assertThat(statement.getParseCost())
            .isEqualTo(ParseCost.measureStatement(text, offset, statement.getNextOffset()));
        offset = statement.getNextOffset();
        description.append(statement.getShape()).append(offset);
        statement.getParameters().forEach(value -> description.append(value.kind()));
      }
    } catch (DatabaseException e) {
      description.append(e.getMessage());
    }
    return description.toString();
  }

  @Test
  void extractsValuesButKeepsLiteralsThatDetermineMeaning() {
    NormalizedStatement statement =
        normalizeText(
            "SELECT 1, a FROM t WHERE a = 7 AND b = ROUND(c, 2) AND d = 'x' ORDER BY 2 LIMIT 9");
    assertThat(statement.getParameters())
        .containsExactly(Literal.ofLong(7), Literal.ofString("x"), Literal.ofLong(9));
    assertThat(statement.getShape())
        .hasToString(
            "SELECT 1, a FROM t WHERE a = ?b AND b = ROUND(c, 2) AND d = ?f ORDER BY 2 LIMIT ?b");
  }

  @Test
  void excludesCommentsAndPositionTokenFromShape() {
    NormalizedStatement hinted =
        normalizeText(
            "/* trace 1 */ SELECT /*+ POSITION_TOKEN('abc') */ a FROM t WHERE a = 1 -- end");
    assertThat(hinted.getPositionToken()).isEqualTo("abc");
    assertThat(hinted.getShape())
        .isEqualTo(normalizeText("SELECT a FROM t WHERE a = 22;").getShape());
  }

  @Test
  void separatesShapesByLiteralKindAndExecutionTime() {
    assertThat(
            Stream.of(
                    "1",
                    "'1'",
                    "1.0",
                    "1e0",
                    "0x31",
                    "_binary'1'",
                    "NULL",
                    "18446744073709551615",
                    "1 /*+ MAX_EXECUTION_TIME(5) */")
                .map(value -> normalizeText("SELECT a FROM t WHERE a = " + value).getShape()))
        .doesNotContainNull()
        .doesNotHaveDuplicates();
  }

  @Test
  void leavesBulkInsertUncached() {
    NormalizedStatement statement =
        normalizeText("INSERT INTO t VALUES (1, 'a')" + ", (2, 'b')".repeat(9_999));
    assertThat(statement.getShape()).isNull();
    assertThat(statement.getParameters()).isEmpty();
    assertThat(((Statement.Insert) statement.parse().statement()).rows())
        .hasSize(10_000)
        .startsWith(List.of(Literal.ofLong(1), Literal.ofString("a")));
  }

  @Test
  void rejectsPlaceholderInText() {
    assertThatThrownBy(
            () -> normalizeText("SELECT a FROM t WHERE a = 1 AND b = ?").parse().statement())
        .hasMessageContaining("near '?'");
  }

  @Test
  void splitsStatementsOutsideStringsAndComments() {
    byte[] text =
        "SELECT ';' /* ; */; /*!40101 SET a = 1 */;SELECT /*+ POSITION_TOKEN('t') */ `;` ; -- end"
            .getBytes(UTF_8);
    List<String> descriptions = new ArrayList<>();
    for (int offset = 0; offset < text.length; ) {
      NormalizedStatement statement = normalizer.normalize(text, offset, text.length);
      descriptions.add(
          statement.parse().statement().getClass().getSimpleName()
              + " "
              + statement.getPositionToken());
      offset = statement.getNextOffset();
    }
    assertThat(descriptions).containsExactly("Select null", "SetVariables null", "Select t");
  }

  /** Mutated text either fails with a SQL error, or means the same with and without parameters. */
  @Test
  void agreesWithDirectParsingOnMutatedStatements() {
    RandomGenerator random = new SplittableRandom(1);
    Map<StatementShape, Statement> treesByShape = new HashMap<>();
    for (int iteration = 0; iteration < 60_000; iteration++) {
      String text = mutateStatement(random);
      NormalizedStatement normalized;
      Statement tree;
      try {
        normalized = normalizeText(text);
        tree = normalized.parse().statement();
      } catch (DatabaseException expected) {
        continue;
      }
      if (normalized.getShape() != null) {
        assertThat(treesByShape.computeIfAbsent(normalized.getShape(), _ -> tree))
            .as(text)
            .isEqualTo(tree);
        String substituted =
            PARAMETER
                .matcher(tree.toString())
                .replaceAll(match ->
                    Matcher.quoteReplacement(
                        normalized
                            .getParameters()
                            .get(Integer.parseInt(match.group(1)))
                            .toString()));
        assertThat(substituted)
            .as(text)
            .isEqualTo(
                Parser.parse(Arrays.copyOf(text.getBytes(UTF_8), normalized.getNextOffset()))
                    .statement()
                    .toString());
      }
    }
    assertThat(treesByShape).hasSizeGreaterThan(500);
  }

  private static String mutateStatement(RandomGenerator random) {
    List<String> words = new ArrayList<>(chooseWords(random));
    for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
      int index = random.nextInt(words.size());
      List<String> otherWords = chooseWords(random);
      String other = otherWords.get(random.nextInt(otherWords.size()));
      switch (random.nextInt(5)) {
        case 0 -> words.remove(index);
        case 1 -> words.add(index, other);
        case 2 -> words.set(index, other);
        case 3 -> words.set(index, words.get(index) + (char) random.nextInt(256));
        default -> words.subList(Math.max(index, 2), words.size()).clear();
      }
    }
    return String.join(" ", words);
  }

  private static List<String> chooseWords(RandomGenerator random) {
    return List.of(STATEMENTS.get(random.nextInt(STATEMENTS.size())).split(" ", -1));
  }

  private NormalizedStatement normalizeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return normalizer.normalize(bytes, 0, bytes.length);
  }
}
