// Usage: node mysql2_client.cjs WRITER_PORT READER_PORT DATABASE, with the password in MYSQL_PWD.
const assert = require('node:assert/strict');
const mysql = require('mysql2/promise');

const [writerPort, readerPort, database] = process.argv.slice(2);
const options = { host: '127.0.0.1', user: 'root', password: process.env.MYSQL_PWD, database };

async function main() {
  const pool = mysql.createPool({ ...options, port: writerPort, timezone: 'Z' });
  const reader = await mysql.createConnection({ ...options, port: readerPort, timezone: 'Z' });
  await pool.query(`CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, total DECIMAL(10, 2),
    note VARCHAR(20), details JSON, receipt BLOB, created DATETIME(3))`);
  const order = {
    total: '12.50',
    note: "it's 😀",
    details: { items: [1, 2] },
    receipt: Buffer.from([0, 255, 39]),
    created: new Date('2024-02-29T01:02:03.456Z'),
  };
  const values = Object.values({ ...order, details: JSON.stringify(order.details) });
  for (const method of ['query', 'execute']) {
    const writer = await pool.getConnection();
    await writer.beginTransaction();
    const [{ insertId }] = await writer[method]('INSERT INTO orders VALUES (NULL, ?, ?, ?, ?, ?)', values);
    const [commit] = await writer.query('COMMIT');
    writer.release();

    await reader[method]('SET position_token = ?', [commit.stateChanges.systemVariables.position_token]);
    const [rows] = await reader[method]('SELECT * FROM orders WHERE id = ?', [insertId]);
    assert.deepEqual(rows, [{ id: insertId, ...order }]);
    await assert.rejects(pool[method]('INSERT INTO orders (id) VALUES (?)', [insertId]), {
      code: 'ER_DUP_ENTRY',
    });
  }
  await reader.changeUser({ user: 'root', password: options.password });
  await reader.ping();
  await Promise.all([pool.end(), reader.end()]);
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
