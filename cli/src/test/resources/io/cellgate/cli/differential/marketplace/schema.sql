-- A marketplace schema for MySQL 8, without its foreign keys, checks and generated column.
CREATE TABLE currencies (code CHAR(3) PRIMARY KEY, exponent TINYINT NOT NULL, usd_rate DECIMAL(18,8) NOT NULL);
CREATE TABLE categories (id INT AUTO_INCREMENT PRIMARY KEY, parent_id INT NULL, slug VARCHAR(80) NOT NULL UNIQUE, name VARCHAR(120) NOT NULL, KEY (parent_id));
CREATE TABLE users (id BIGINT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(255) NOT NULL, name VARCHAR(120) NOT NULL, country CHAR(2) NOT NULL, preferences JSON NOT NULL DEFAULT (JSON_OBJECT()), created_at DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP, UNIQUE KEY uq_email (email));
CREATE TABLE sellers (id BIGINT AUTO_INCREMENT PRIMARY KEY, user_id BIGINT NOT NULL UNIQUE, shop_name VARCHAR(120) NOT NULL UNIQUE, rating DECIMAL(3,2));
CREATE TABLE listings (id BIGINT AUTO_INCREMENT PRIMARY KEY, seller_id BIGINT NOT NULL, category_id INT NOT NULL, title VARCHAR(200) NOT NULL, price DECIMAL(12,2) NOT NULL, stock INT NOT NULL, attributes JSON, status ENUM('draft','active','sold') NOT NULL, KEY by_seller (seller_id), KEY by_category (category_id, price));
CREATE TABLE orders (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_number VARCHAR(20) NOT NULL UNIQUE, buyer_id BIGINT NOT NULL, seller_id BIGINT NOT NULL, currency CHAR(3) NOT NULL, total DECIMAL(12,2) NOT NULL, status ENUM('new','paid','shipped','cancelled') NOT NULL, created_at DATETIME NOT NULL, KEY by_buyer (buyer_id, created_at), KEY by_seller (seller_id, created_at), KEY (currency));
CREATE TABLE order_items (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_id BIGINT NOT NULL, listing_id BIGINT NOT NULL, quantity INT NOT NULL, unit_price DECIMAL(12,2) NOT NULL, line_total DECIMAL(14,2), KEY (order_id), KEY (listing_id));
CREATE TABLE payments (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_id BIGINT NOT NULL, idempotency_key CHAR(36) NOT NULL UNIQUE, psp_reference VARCHAR(64) UNIQUE, card_fingerprint CHAR(16) NOT NULL, amount DECIMAL(12,2) NOT NULL, status ENUM('pending','captured','failed') NOT NULL, created_at DATETIME NOT NULL, KEY (order_id));
CREATE TABLE refunds (id BIGINT AUTO_INCREMENT PRIMARY KEY, payment_id BIGINT NOT NULL, amount DECIMAL(12,2) NOT NULL, created_at DATETIME NOT NULL, KEY (payment_id));
CREATE TABLE ledger (account_id BIGINT NOT NULL, id BIGINT NOT NULL AUTO_INCREMENT, transfer_id BIGINT NOT NULL, amount DECIMAL(14,2) NOT NULL, created_at DATETIME NOT NULL, PRIMARY KEY (id), KEY by_account (account_id, id));
CREATE TABLE jobs (id BIGINT AUTO_INCREMENT PRIMARY KEY, status ENUM('ready','running','done') NOT NULL, run_at DATETIME NOT NULL, payload JSON, KEY by_status (status, run_at));
CREATE TABLE orders_archive LIKE orders;
-- The rows are computed from a table of numbers.
CREATE TABLE numbers (n INT PRIMARY KEY);
INSERT INTO numbers WITH RECURSIVE counter AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM counter WHERE n < 900) SELECT n FROM counter;
INSERT INTO currencies VALUES ('EUR', 2, 1.08), ('JPY', 0, 0.0067), ('USD', 2, 1);
INSERT INTO categories SELECT n, NULLIF(n DIV 2, 0), CONCAT('category-', n), CONCAT('Category ', n) FROM numbers WHERE n <= 20;
INSERT INTO users (id, email, name, country, created_at) SELECT n, CONCAT('user', n, '@example.com'), CONCAT('User ', n), 'DE', '2025-01-01' FROM numbers WHERE n <= 100;
INSERT INTO sellers SELECT n, n * 3, CONCAT('Shop ', n), n % 5 FROM numbers WHERE n <= 10;
INSERT INTO listings SELECT n, 1 + n % 10, 1 + n % 4, CONCAT('Item ', n), 1 + n * 37 % 100 / 4, n % 9, JSON_OBJECT('color', IF(n % 3, 'blue', 'red')), IF(n % 7, 'active', 'sold') FROM numbers WHERE n <= 400;
INSERT INTO orders SELECT n, CONCAT('ZB-', LPAD(n, 7, '0')), 1 + n * 7 % 100, 1 + n % 10, CASE n % 3 WHEN 0 THEN 'EUR' WHEN 1 THEN 'JPY' ELSE 'USD' END, 5 + n * 13 % 997 / 10, 1 + n % 41 % 4, TIMESTAMP '2026-01-01 00:00:00' + INTERVAL n * 211 MINUTE FROM numbers;
INSERT INTO order_items (id, order_id, listing_id, quantity, unit_price) SELECT n, 1 + n DIV 3, 1 + n * 11 % 400, 1 + n % 4, 2.5 FROM numbers;
INSERT INTO payments SELECT id, id, MD5(id), CONCAT('psp_', id), 'fingerprint', total, IF(id % 5, 'captured', 'failed'), created_at FROM orders WHERE id % 8;
INSERT INTO refunds SELECT n, 1 + n % 60, 10 + n % 30, '2026-06-01' FROM numbers WHERE n <= 100;
INSERT INTO ledger SELECT n % 20, n, n DIV 2, n * 17 % 200 - 100, '2026-06-01' FROM numbers;
INSERT INTO jobs SELECT n, 1 + n % 3, TIMESTAMP '2026-01-01 00:00:00' + INTERVAL n * 29 % 97 SECOND, NULL FROM numbers WHERE n <= 400;
