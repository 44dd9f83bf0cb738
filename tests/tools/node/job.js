// Writes and reads through node-postgres, and prints what comes back.
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.argv[2], max: 2 });
  const show = async (...query) => console.log(JSON.stringify((await pool.query(...query)).rows));
  await pool.query("CREATE TABLE scratch.t (id SERIAL PRIMARY KEY, doc JSONB, tags TEXT[], at TIMESTAMPTZ, raw BYTEA)");
  const insert = "INSERT INTO scratch.t (doc, tags, at, raw) VALUES ($1, $2, $3, $4) RETURNING *";
  await show(insert, [{ a: [1, 2] }, ["x", 'y "z"'], new Date(0), Buffer.from([0, 255])]);

  const client = await pool.connect();
  await client.query("BEGIN");
  await client.query("DELETE FROM scratch.t");
  await client.query("ROLLBACK");
  client.release();

  await show("SELECT count(*) FROM scratch.t");
  await show({ name: "by id", text: "SELECT * FROM shop.customers WHERE id = ANY($1) ORDER BY id", values: [[1, 2]] });
  await show('SELECT * FROM shop."Visit Log"');
  await pool.query("SELECT * FROM nothing").catch((error) => console.log(error.code));
  await pool.end();
}

main();
