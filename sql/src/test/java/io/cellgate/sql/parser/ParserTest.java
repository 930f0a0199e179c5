package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      quoteCharacter = '\u0001',
      textBlock =
          """
          SELECT a OR b AND c XOR d ==> SELECT a OR ((b AND c) XOR d)
          SELECT NOT a = b AND c ==> SELECT (NOT (a = b)) AND c
          SELECT !a = b ==> SELECT (NOT a) = b
          SELECT a = b BETWEEN c AND d AND e ==> SELECT (a = (b BETWEEN c AND d)) AND e
          SELECT a - b - c * -d ^ e ==> SELECT (a - b) - (c * ((-d) ^ e))
          SELECT a | b & c << d + e ==> SELECT a | (b & (c << (d + e)))
          SELECT a = b IS NOT NULL ==> SELECT NOT ((a = b) IS NULL)
          SELECT a NOT IN (1) = b ==> SELECT (NOT (a IN (1))) = b
          SELECT a || b && c ==> SELECT a OR (b AND c)
          SELECT 1--1 ==> SELECT 1 - (-1)
          SELECT 1 -- 1 ==> SELECT 1
          SELECT 1 /*!80000 + 2 */ /*!90000 + 3 */ /*M!100100 + 4 */ /*!100100 + 5 */ /*! + 6 */ ==> SELECT 1 + 2 + 6
          SELECT d - INTERVAL 1 + 1 DAY ==> SELECT DATE_SUB(d, INTERVAL (1 + 1) DAY)
          SELECT c->>'$.a' ==> SELECT JSON_UNQUOTE(JSON_EXTRACT(c, '$.a'))
          SELECT TRIM(LEADING 'x' FROM s), SUBSTR(s FROM 1 FOR 2) ==> SELECT LTRIM(s, 'x'), SUBSTRING(s, 1, 2)
          SELECT t.select, t.1a, 1b FROM t ==> SELECT `t`.`select`, `t`.`1a`, `1b` FROM `t`
          SELECT 'a' "b", 'it''s', N'n', _utf8mb4 'u' ==> SELECT 'ab', "it's", 'n', 'u'
          SELECT 0x141, b'1000001' ==> SELECT x'0141', X'41'
          SELECT SQL_NO_CACHE a FROM t LIMIT 1, 2;; ==> select a from t limit 2 offset 1
          SELECT a FROM t LOCK IN SHARE MODE ==> SELECT a FROM t FOR SHARE
          INSERT t SET a = 1, t.b = DEFAULT ==> INSERT INTO t (a, b) VALUES (1, DEFAULT)
          INSERT t VALUE (1) AS n ON DUPLICATE KEY UPDATE a = n.a ==> INSERT t VALUES (1) AS m ON DUPLICATE KEY UPDATE a = m.a
          DELETE x FROM t x WHERE x.a ==> DELETE FROM t AS x WHERE x.a
          START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */, READ ONLY ==> START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT
          COMMIT WORK AND NO CHAIN ==> COMMIT
          SET GLOBAL a = ON, b := off, NAMES DEFAULT ==> SET @@global.a = 'ON', @@GLOBAL.B = 'off', NAMES 'utf8mb4'
          DESC d.t ==> SHOW FIELDS FROM t IN d
          CREATE UNIQUE INDEX i USING BTREE ON t (a DESC) LOCK=NONE ==> ALTER TABLE t ADD CONSTRAINT i UNIQUE (a DESC) USING BTREE
          CREATE TABLE t (a INTEGER KEY) /*! ENGINE = innodb */ /*!50100 PARTITION BY HASH (a) PARTITIONS 8 */ ==> CREATE TABLE t (a INT, PRIMARY KEY (a)) PARTITION BY KEY (a)
          """)
  void parsesToSameTree(String text, String equivalent) {
    assertThat(parseWithoutNames(text)).isEqualTo(parseWithoutNames(equivalent));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM t",
        "SELECT a, FROM t",
        "DELETE FROM t WHERE",
        "UPDATE t SET a = 1 WHERE a IN ()",
        "SELECT a FROM t LIMIT -1",
        "SELECT a FROM t LIMIT '1'",
        "select $$",
        "SELECT a == 1",
        "SELECT 1 SELECT 2",
        "SELECT 1; SELECT 2",
        "SELECT 'abc",
        "SELECT 'abc\\'",
        "SELECT `a",
        "SELECT 1 /* a",
        "SELECT 1 /*! + 1",
        "SELECT x'1'",
        "SELECT a IS NULL + 1",
        "SELECT a = NOT b",
        "SELECT COUNT(a, b)",
        "SELECT a FROM t LEFT JOIN u",
        "SELECT \0",
        "CREATE TABLE t (a)",
        "CREATE TABLE t (a INTT)",
        "CREATE TABLE t (a INT,)",
        "SELEC 1",
        "START TRANSACTION READ ONLY, READ WRITE",
        "SELECT /*+ POSITION_TOKEN(abc) */ 1",
        "SELECT /*+ POSITION_TOKEN('a') POSITION_TOKEN('b') */ 1"
      })
  void rejectsMalformedText(String text) {
    assertThat(getError(text).getCode()).isEqualTo(1064);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a INTO @a FROM t",
        "SELECT a FROM t FULL JOIN u ON 1",
        "SELECT a FROM t PARTITION (p0)",
        "SELECT SQL_CALC_FOUND_ROWS a FROM t",
        "SELECT @a := 1",
        "SELECT _latin1'a'",
        "SELECT 'a' /* c */ 'b'",
        "SELECT a SOUNDS LIKE b",
        "SELECT /*+ SET_VAR(read_mode = 'primary') */ 1",
        "UPDATE IGNORE t SET a = 1",
        "COMMIT RELEASE",
        "XA START 'a'",
        "CALL p()",
        "EXPLAIN FORMAT=JSON SELECT 1",
        "CREATE TABLE t AS TABLE u",
        "SHOW REPLICA STATUS",
        "EXPLAIN ANALYZE DELETE FROM t",
        "CREATE VIEW v AS SELECT 1 WITH CHECK OPTION",
        "CREATE TABLE t (a INT, FOREIGN KEY (a) REFERENCES u (a) MATCH FULL)",
        "CREATE TABLE t (a INT ZEROFILL)",
        "CREATE TABLE t (a INT) PARTITION BY RANGE (a)",
        "CREATE TABLE t (a INT) PARTITION BY HASH (a + 1)",
        "ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY (a) REFERENCES u (a) ON DELETE SET DEFAULT",
        "GRANT SELECT ON `app%`.* TO u",
        "GRANT INSERT ON *.* TO u",
        "CREATE USER u@'10.0.0.1' IDENTIFIED BY 'p'",
        "CREATE USER u",
        "FLUSH TABLES t WITH READ LOCK"
      })
  void refusesUnsupportedConstructs(String text) {
    assertThat(getError(text).getCode()).isEqualTo(1235);
  }

  @Test
  void reportsPositionOfSyntaxError() {
    assertThat(getError("SELECT a\nFROM t WHERE 'é' = ORDER BY a"))
        .hasMessage(
            "You have an error in your SQL syntax: expected an expression near 'ORDER BY a' at line 2, column 20");
  }

  @Test
  void distinguishesEmptyTextFromComment() {
    assertThat(getError(" ").getCode()).isEqualTo(1065);
    assertThat(Parser.parse("/*M!999999\\- enable the sandbox mode */").statement())
        .isEqualTo(new SessionStatement.SetVariables(List.of()));
  }

  @Test
  void decodesLiterals() {
    assertThat(
            Stream.of(
                    "9223372036854775807",
                    "9223372036854775808",
                    "18446744073709551616",
                    ".50",
                    "1e2",
                    "'\\0\\n\\Z\\%\\q\\\\'")
                .map(Parser::parseExpression))
        .containsExactly(
            Literal.ofLong(Long.MAX_VALUE),
            new Literal(Literal.Kind.UNSIGNED, Long.MIN_VALUE),
            new Literal(Literal.Kind.DECIMAL, new BigDecimal("18446744073709551616")),
            new Literal(Literal.Kind.DECIMAL, new BigDecimal("0.50")),
            new Literal(Literal.Kind.DOUBLE, 100.0),
            Literal.ofString("\0\n\032\\%q\\"));
    assertThat(getError("SELECT 1e999").getCode()).isEqualTo(1367);
  }

  @Test
  void keepsEveryByteOfString() {
    ByteWriter text = new ByteWriter().writeRaw("SELECT _binary '".getBytes(UTF_8));
    byte[] expected = new byte[256];
    for (int code = 0; code < expected.length; code++) {
      expected[code] = (byte) code;
      (code == '\'' || code == '\\' ? text.writeByte('\\') : text).writeByte(code);
    }
    Select select = (Select) Parser.parse(text.writeByte('\'').toByteArray()).statement();
    assertThat(((Select.Output) select.items().getFirst()).expression())
        .isEqualTo(new Literal(Literal.Kind.BINARY, expected));
  }

  @Test
  void namesResultColumnsAsMysqlDoes() {
    Select select =
        (Select)
            Parser.parse(
                    "SELECT t.a, 'text', count( * ), 1  +  1, null, a b, a AS 'c d', @@Session.x")
                .statement();
    assertThat(select.items().stream().map(item -> ((Select.Output) item).name()))
        .containsExactly("a", "text", "count( * )", "1  +  1", "NULL", "b", "c d", "@@Session.x");
  }

  @Test
  void readsHintsAndCountsPlaceholders() {
    ParsedStatement parsed =
        Parser.parse(
            "SELECT /*+ BKA(t) position_token('abc') MAX_EXECUTION_TIME(50) */ ?, '?' LIMIT ?");
    assertThat(parsed.parameterCount()).isEqualTo(2);
    assertThat(parsed.positionToken()).isEqualTo("abc");
    assertThat(((Select) parsed.statement()).maxExecutionMillis()).isEqualTo(50);
  }

  @Test
  void limitsDepthButNotWidth() {
    int count = 20_000;
    String leftHeavy = "(".repeat(60) + "1" + ("+1".repeat(60) + ")").repeat(60);
    for (String text :
        List.of(
            "(".repeat(count),
            "-".repeat(count) + "1",
            "NOT ".repeat(count),
            "1" + "+1".repeat(count),
            leftHeavy,
            "(SELECT ".repeat(count),
            "1 FROM " + "(".repeat(count),
            "1 FROM t" + " JOIN t".repeat(count),
            "a" + " COLLATE b".repeat(count))) {
      assertThat(getError("SELECT " + text).getCode()).as("%.40s", text).isEqualTo(1473);
    }
    assertThat(
            ((Expression.Or) Parser.parseExpression("a = 1" + " OR a = 1".repeat(count)))
                .operands())
        .hasSize(count + 1);
  }

  private static DatabaseException getError(String text) {
    DatabaseException error =
        catchThrowableOfType(DatabaseException.class, () -> Parser.parse(text));
    assertThat(error).as("the error for %.80s", text).isNotNull();
    return error;
  }

  private static Object parseWithoutNames(String text) {
    Statement statement = Parser.parse(text).statement();
    if (statement instanceof DdlStatement.AlterTable alter) {
      return List.of(alter.table(), alter.ifExists(), alter.alterations());
    }
    return statement instanceof Select select
        ? Arrays.asList(
            select.items().stream().map(item -> ((Select.Output) item).expression()).toList(),
            select.from(),
            select.limit(),
            select.offset(),
            select.lock())
        : statement;
  }
}
