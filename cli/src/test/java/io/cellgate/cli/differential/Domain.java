package io.cellgate.cli.differential;

import java.util.List;

/**
 * A kind of value, with the column types, literals and expressions that the generator uses for it.
 */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
enum Domain {
  INTEGER(
      "TINYINT|SMALLINT|MEDIUMINT|INT|BIGINT|BOOLEAN",
      "0|1|2|3|4|5|7|10|-1|-2|-7|42|100|127|-128",
      "128|255|-129|32768|2147483648|1.5|-2.5|2.5e0|'12'|' 7'|'1.5'|'1e2'|'12abc'|'abc'|''|0x10",
      """
      ({integer} + {integer})|({integer} - {integer})|({integer} * {count})|(- {integer})
      ({integer} DIV {divisor})|({integer} % {divisor})|({decimal} DIV {divisor})|ABS({integer})
      SIGN({number})|CAST({decimal} AS SIGNED)|CAST({integer} AS SIGNED)
      ROUND({integer}, {digits})|TRUNCATE({integer}, {digits})|FLOOR({decimal})|CEILING({decimal})
      CHAR_LENGTH({any})|LENGTH({any})|LOCATE({ascii}, {ascii})|INSTR({ascii}, {ascii})
      LOCATE({ascii}, {ascii}, {count})|YEAR({date})|MONTH({date})|DAY({date})|QUARTER({date})
      DAYOFWEEK({date})|WEEKDAY({date})|DAYOFYEAR({date})|HOUR({date})|MINUTE({time})|SECOND({time})
      HOUR({time})|MICROSECOND({date})|EXTRACT({field} FROM {date})|DATEDIFF({date}, {date})
      TIMESTAMPDIFF({unit}, {date}, {date})|JSON_LENGTH({json})|JSON_VALID({json})|{condition}
      WEEK({date})|WEEKOFYEAR({date})|ASCII({string})|STRCMP({string}, {string})|FIND_IN_SET({string}, {string})
      FIELD({integer}, {count}, {integer})|FIELD({string}, {ascii}, {string})
      """),
  /** Integers whose arithmetic can overflow, so only leaves of comparisons and select lists. */
  WIDE_INTEGER(
      "TINYINT UNSIGNED|INT UNSIGNED|BIGINT UNSIGNED|BIGINT UNSIGNED|BIGINT",
      "0|1|2|3|7|200|255",
      "-1|256|4294967295|4294967296|9007199254740993|9223372036854775807|9223372036854775808|18446744073709551615|18446744073709551616|-9223372036854775808",
      "({integer} & {wide_integer})|({integer} ^ {integer})|(~ {integer})|({integer} << {count})|({wide_integer} >> {count})|CAST({integer} AS UNSIGNED)"),
  DECIMAL(
      "DECIMAL(10,2)|DECIMAL(5,0)|DECIMAL(12,4)|DECIMAL(30,10)",
      "0.0|1.0|0.5|1.5|2.50|-2.5|-0.05|19.99|0.125|100.005|-7.00|3",
      "99999.5|99999999.995|1e3|'1.005'|'abc'|'1.5x'|123456789012345678901.5",
      """
      ({decimal} + {decimal})|({decimal} - {integer})|({decimal} * {decimal})|(- {decimal})
      ({integer} / {divisor})|({decimal} / {divisor})|({decimal} % {divisor})|ABS({decimal})
      ROUND({decimal}, {digits})|TRUNCATE({decimal}, {digits})|CAST({number} AS DECIMAL(40,3))
      UNIX_TIMESTAMP({date})|UNIX_TIMESTAMP({date_text})
      """),
  DOUBLE(
      "DOUBLE|FLOAT",
      "0e0|1e0|0.5e0|2.5e0|-1.5e0|0.125e0|1024e0|-3e0|0.1e0|1234.5678e0",
      "'2.5'|'abc'|1.25|7|1e15|123456789012345678e0|0.00000000000000012345e0|16777217",
      """
      ({double} + {number})|({double} * {integer})|({double} / {divisor})|({double} % {divisor})
      (- {double})|ABS({double})|SQRT({integer})|ROUND({double}, {digits})|FLOOR({double})|CAST({number} AS FLOAT)
      POW({count}, 2)|CAST({integer} AS DOUBLE)|({numeric_text} + {integer})
      """),
  STRING(
      """
      VARCHAR(12)|VARCHAR(12)|VARCHAR(12) COLLATE utf8mb4_bin|CHAR(12)|TEXT
      ENUM('b','a','Abc','10','é')
      """,
      "'a'|'b'|'A'|'abc'|'ABC'|'é'|'10'|''|'a '|' a'|'e'|'ab'|'a%'|'a_c'|'it''s'|'a\\\\b'|'x,y,z'|'中文'|'😀'|'Straße'|'strasse'|'a\\t'",
      "'abcdefghijklm'|'abcdefghijkl   '|2|12.50|1e20|DATE '2024-01-02'|0x4142",
      """
      CONCAT({string}, {any})|CONCAT_WS({string}, {string}, {any})|UPPER({string})|LOWER({string})
      SUBSTRING({string}, {count})|SUBSTRING({string}, {count}, {count})|LEFT({string}, {count})
      RIGHT({string}, {count})|TRIM({string})|LTRIM({string})|RTRIM({string})|REVERSE({string})
      TRIM(LEADING {ascii} FROM {string})|REPLACE({string}, {ascii}, {ascii})|REPEAT({string}, {count})
      LPAD({string}, {count}, '*-')|RPAD({string}, {count}, 'é')|SUBSTRING_INDEX({string}, {ascii}, {count})
      HEX({string})|HEX({integer})|HEX({bytes})|DATE_FORMAT({date}, {date_format})
      MONTHNAME({date})|DAYNAME({date})|SPACE({count})|MD5({string})|SHA1({bytes})|SHA2({string}, 256)
      """),
  BYTES(
      "VARBINARY(6)|BINARY(4)|BLOB",
      "_binary''|_binary'a'|_binary'A'|_binary'a\\0'|_binary'ab '|UNHEX('FF00')|UNHEX('00')",
      "'abcdefg'|12|x'FFFE'|'é'",
      "CONCAT({bytes}, {bytes})|SUBSTRING({bytes}, {count})|REVERSE({bytes})|UPPER({bytes})|CAST({string} AS BINARY)|UNHEX(HEX({string}))"),
  DATE(
      "DATE|DATETIME|DATETIME(3)|DATETIME(6)|TIMESTAMP",
      """
      DATE '2024-02-29'|DATE '2024-01-31'|DATE '1999-12-31'|TIMESTAMP '2024-02-29 00:00:00'
      TIMESTAMP '2024-03-31 23:59:59'|TIMESTAMP '2023-12-31 12:30:45.678'|TIMESTAMP '2024-02-29 01:02:03.000004'
      """,
      "'2024-02-30'|'0000-00-00'|'2024-1-2'|'24-01-02 3:4:5'|'2024-01-02T03:04:05'|20240102|'20240102030405'|'abc'|'1960-01-01'|'2024-06-30 23:59:59.9999'|''",
      """
      ({date} + INTERVAL {count} {unit})|DATE_SUB({date}, INTERVAL {count} {unit})|DATE({date})
      TIMESTAMPADD({unit}, {count}, {date})|LAST_DAY({date})|CAST({date} AS DATETIME)
      CAST({date_text} AS DATETIME(3))|CAST({date_text} AS DATE)|FROM_UNIXTIME(86400 * ABS({count}))
      """),
  TIME(
      "TIME|TIME(2)",
      "TIME '00:00:00'|TIME '12:30:45'|TIME '-01:02:03'|TIME '100:00:00'|TIME '23:59:59.555'",
      "'839:00:00'|'12:60:00'|'1 02:03:04'|'12:30'|123045|'abc'",
      "TIME({date})|TIMEDIFF({time}, {time})|CAST({time} AS TIME(1))"),
  JSON(
      "JSON",
      """
      '{"a": 1, "b": [1, 2.5, "x"]}'|'[1, {"a": "é"}, null]'|'"text"'|'{"a": {"b": true}}'|'[]'|'7'
      '{"b": 1e2, "a": 1.10, "b": [-0.0, 1e15, 18446744073709551616]}'
      """,
      "'[1]'",
      "JSON_EXTRACT({json}, {json_path})");

  private final List<String> columnTypes;
  private final List<String> literals;
  private final List<String> boundaryLiterals;
  private final List<String> templates;

  /** Each argument is a list of alternatives, separated by | or line breaks. */
  Domain(String columnTypes, String literals, String boundaryLiterals, String templates) {
    this.columnTypes = splitAlternatives(columnTypes);
    this.literals = splitAlternatives(literals);
    this.boundaryLiterals = splitAlternatives(boundaryLiterals);
    this.templates = splitAlternatives(templates);
  }

  static List<String> splitAlternatives(String alternatives) {
    return List.of(alternatives.strip().split("[|\n]"));
  }

  List<String> getColumnTypes() {
    return columnTypes;
  }

  List<String> getLiterals() {
    return literals;
  }

  /** Returns literals that need a conversion to be stored, or that some columns refuse. */
  List<String> getBoundaryLiterals() {
    return boundaryLiterals;
  }

  List<String> getTemplates() {
    return templates;
  }
}
