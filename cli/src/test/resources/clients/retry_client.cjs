// RetryLoopIT prepends the manual's runTransaction.
// Arguments: SIGNAL_DIRECTORY CLIENT_ID PORT, with the password in MYSQL_PWD.
const fs = require('node:fs');
const timers = require('node:timers/promises');
const mysql = require('mysql2/promise');

const [signalDirectory, clientId, port] = process.argv.slice(2);
const ADD_TO_BALANCE = 'UPDATE accounts SET balance = balance + ? WHERE id = ?';
let hasPaused = false;

async function transfer(connection) {
  if (hasPaused) {
    fs.writeFileSync(`${signalDirectory}/retried-${clientId}`, '');
  }
  await connection.execute(ADD_TO_BALANCE, [-1, +clientId]);
  if (!hasPaused) {
    hasPaused = true;
    fs.writeFileSync(`${signalDirectory}/paused-${clientId}`, '');
    while (!fs.existsSync(`${signalDirectory}/resume`)) {
      await timers.setTimeout(20);
    }
  }
  await connection.execute('INSERT INTO entries VALUES (?), (?), (?)', Array(3).fill(+clientId));
  await connection.execute(ADD_TO_BALANCE, [1, -clientId]).catch((error) => {
    fs.writeFileSync(`${signalDirectory}/error-${error.errno}-${clientId}`, '');
    throw error;
  });
}

async function main() {
  const password = process.env.MYSQL_PWD;
  const connection = await mysql.createConnection({ host: '127.0.0.1', port, user: 'root', password, database: 'app' });
  await connection.query('SET innodb_lock_wait_timeout = 1');
  await runTransaction(connection, () => transfer(connection));
  await connection.end();
}

main();
