-- The extremes of each type. The update and the delete of a table without a key find rows by their images.
CREATE TABLE numbers (
  t TINYINT, tu TINYINT UNSIGNED, s SMALLINT, su SMALLINT UNSIGNED, m MEDIUMINT, mu MEDIUMINT UNSIGNED, i INT, iu INT UNSIGNED,
  b BIGINT, bu BIGINT UNSIGNED, flag BOOLEAN, bits BIT(1), f FLOAT, d DOUBLE,
  d1 DECIMAL(65, 30), d2 DECIMAL(9), d3 DECIMAL(10, 2), d4 DECIMAL(5, 5), d5 DECIMAL(18, 9) UNSIGNED);
INSERT INTO numbers VALUES
  (-128, 0, -32768, 0, -8388608, 0, -2147483648, 0, -9223372036854775808, 0, FALSE, 0, -1.5e38, -1.7976931348623157e308,
   -99999999999999999999999999999999999.999999999999999999999999999999, -999999999, -0.01, -0.00001, 0),
  (127, 255, 32767, 65535, 8388607, 16777215, 2147483647, 4294967295, 9223372036854775807, 18446744073709551615, TRUE, 1, 0.25, 4.9e-324,
   12345678901234567890123456789012345.000000000000000000000000000001, 1, 12345678.9, 0.99999, 999999999.000000001),
  (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
UPDATE numbers SET d2 = 0;
DELETE FROM numbers WHERE t < 0;
CREATE TABLE times (
  d DATE, t0 TIME, t1 TIME(1), t3 TIME(3), t6 TIME(6), d0 DATETIME, d2 DATETIME(2), d5 DATETIME(5),
  s0 TIMESTAMP NULL, s4 TIMESTAMP(4) NULL, s6 TIMESTAMP(6) NULL, n INT);
INSERT INTO times VALUES
  ('1000-01-01', '-838:59:59', '-00:00:00.1', '-12:34:56.789', '-00:00:01.000001', '1000-01-01 00:00:00', '1969-12-31 23:59:59.99',
   '2024-02-29 01:02:03.00001', '1970-01-01 00:00:01', '2000-01-01 00:00:00.0001', '2001-09-09 01:46:40.000001', 1),
  ('9999-12-31', '838:59:59', '00:00:00.9', '-100:00:00', '23:59:59.999999', '9999-12-31 23:59:59', '2000-01-01 00:00:00',
   '9999-12-31 23:59:59.99999', '2038-01-19 03:14:07', '2038-01-19 03:14:07.9999', '2030-06-15 12:00:00.5', 2);
UPDATE times SET n = n + 10;
CREATE TABLE strings (
  c CHAR(3), wide CHAR(255), v VARCHAR(63), longer VARCHAR(64), narrow VARCHAR(255) CHARACTER SET ascii, three CHAR(90) CHARACTER SET utf8mb3,
  b BINARY(4), vb VARBINARY(300), tt TINYTEXT, t TEXT, mt MEDIUMTEXT, lt LONGTEXT, tb TINYBLOB, bl BLOB, mb MEDIUMBLOB, lb LONGBLOB,
  e ENUM('b', 'a', ''), n INT, doubled INT AS (n * 2) VIRTUAL, tripled INT AS (n * 3) STORED, KEY (t(5)), KEY ((n + 1)));
INSERT INTO strings (c, wide, v, longer, narrow, three, b, vb, tt, t, mt, lt, tb, bl, mb, lb, e, n) VALUES
  ('', '', '', '', '', '', '', '', '', '', '', '', '', '', '', '', '', 1),
  ('a ', REPEAT('😀', 255), REPEAT('😀', 63), REPEAT('😀', 64), REPEAT('x', 255), REPEAT('€', 90), 'a', REPEAT('y', 300), REPEAT('t', 255), 'it''s \\ \0',
   REPEAT('m', 70000), 'l', 0x00, 0x000100, REPEAT('m', 70000), 'l', 'a', 2);
UPDATE strings SET n = n + 10;
CREATE TABLE documents (id INT, document JSON);
INSERT INTO documents VALUES
  (1, 'null'), (2, 'true'), (3, '"é\\n"'), (4, '[]'), (5, '{}'), (6, '-1.5e300'), (7, '18446744073709551615'), (8, NULL),
  (9, '{"bb": [1, -32769, 2147483648, 0.5, false, null], "a": {"": -1}, "ab": "text"}'),
  (10, JSON_OBJECT('price', 12.50, 'small', -0.0010)),
  (11, JSON_ARRAY(REPEAT('x', 70000), -1, 70000, TRUE, JSON_OBJECT('key', REPEAT('y', 70000), 'n', -5)));
UPDATE documents SET id = id + 100;

DROP TABLE numbers, times, strings, documents;
