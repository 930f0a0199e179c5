// Migrates and queries a shop with a Node framework. Arguments: PORT DATABASE READ_ONLY_USER FRAMEWORK.
const assert = require("node:assert/strict");

const [port, database, readOnlyUser, framework] = process.argv.slice(2);
const server = { host: "127.0.0.1", port: Number(port), database, password: process.env.MYSQL_PWD };
const writer = { ...server, username: "root" };
const reader = { ...server, username: readOnlyUser };
const SHOW_PRIMARY_COUNT = "SHOW STATUS LIKE 'Primary_statements'";

async function runKnex() {
  const knex = require("knex")({ client: "mysql2", connection: { ...server, user: "root" } });
  const migrations = {
    create: {
      up: ({ schema }) =>
        schema
          .createTable("buyers", (table) => table.increments())
          .createTable("orders", (table) => {
            table.integer("buyer_id").unsigned().references("buyers.id").onDelete("CASCADE");
            table.string("code");
            table.float("amount");
          }),
      down: ({ schema }) => schema.dropTable("orders").dropTable("buyers"),
    },
    rename: {
      up: ({ schema }) => schema.alterTable("orders", (table) => table.renameColumn("amount", "total").primary("code")),
      down: ({ schema }) => schema.alterTable("orders", (table) => table.renameColumn("total", "amount").dropPrimary()),
    },
  };
  const migrationSource = {
    getMigrations: async () => Object.keys(migrations),
    getMigrationName: (name) => name,
    getMigration: (name) => migrations[name],
  };
  await knex.migrate.latest({ migrationSource });
  await knex.transaction(async (transaction) => {
    const [id] = await transaction("buyers").insert({});
    await transaction("orders").insert([1, 2].map((total) => ({ buyer_id: id, code: `c${total}`, total })));
    await transaction("orders").insert({ code: "c1", total: 5 }).onConflict().merge();
  });
  await knex.transaction(
    async (transaction) => {
      const readPrimaryCount = async () => (await transaction.raw(SHOW_PRIMARY_COUNT))[0][0].Value;
      const primaryCount = await readPrimaryCount();
      assert.deepEqual(await transaction("buyers").join("orders", "id", "buyer_id").sum({ sum: "total" }), [{ sum: 7 }]);
      assert.equal(await readPrimaryCount(), primaryCount);
    },
    { readOnly: true },
  );
  await knex.migrate.rollback({ migrationSource });
  assert.equal(await knex.schema.hasTable("orders"), false);
  await knex.destroy();
}

async function runSequelize() {
  const { Sequelize, DataTypes } = require("sequelize");
  const sequelize = new Sequelize({ dialect: "mysql", database, replication: { write: writer, read: [reader] } });
  const Buyer = sequelize.define("buyer", { email: { type: DataTypes.STRING, unique: true } });
  const Order = sequelize.define("order", { total: DataTypes.DECIMAL(8, 2), details: DataTypes.JSON });
  Buyer.hasMany(Order);
  Order.belongsTo(Buyer);
  await sequelize.sync();
  const orders = [1, 2].map((total) => ({ total, details: { size: total } }));
  await sequelize.transaction((transaction) => Buyer.create({ email: "ann", orders }, { include: Order, transaction }));
  const schema = sequelize.getQueryInterface();
  const columns = await schema.describeTable("orders");
  await schema.addColumn("orders", "state", DataTypes.ENUM("new", "paid"));
  await schema.changeColumn("orders", "total", { type: DataTypes.DECIMAL(12, 4), allowNull: false });
  await sequelize.sync({ alter: true });
  assert.deepEqual(await schema.describeTable("orders"), columns);
  await sequelize.transaction({ readOnly: true }, async (transaction) => {
    assert.equal(await Order.count({ include: Buyer, transaction }), 2);
    assert.equal((await sequelize.query(SHOW_PRIMARY_COUNT, { plain: true, transaction })).Value, "0");
  });
  await sequelize.transaction(async (transaction) => {
    const { rows } = await Buyer.findAndCountAll({ include: { model: Order, required: true }, limit: 1, transaction });
    assert.equal(rows[0].orders.length, 2);
    await rows[0].destroy({ transaction });
    assert.equal(await Order.count({ where: { buyerId: null, "details.size": 2 }, transaction }), 1);
  });
  await sequelize.drop();
  await sequelize.close();
}

async function runTypeOrm() {
  const { DataSource, EntitySchema, TableColumn } = require("typeorm");
  const id = { type: Number, primary: true, generated: true };
  const entities = [
    new EntitySchema({ name: "tag", columns: { id, label: { type: String, unique: true } } }),
    new EntitySchema({
      name: "product",
      columns: { id, price: { type: Number }, updated: { type: Date, updateDate: true } },
      relations: { tags: { type: "many-to-many", target: "tag", joinTable: true, cascade: true } },
    }),
  ];
  const replication = { master: writer, slaves: [reader] };
  const source = await new DataSource({ type: "mysql", replication, entities }).initialize();
  await source.synchronize();
  await source.manager.save("product", { price: 3, tags: [{ label: "new" }, { label: "red" }] });
  const runner = source.createQueryRunner();
  await runner.addColumn("product", new TableColumn({ name: "stock", type: "int", default: 0 }));
  await runner.renameColumn("tag", "label", "title");
  await runner.renameTable("tag", "category");
  await runner.executeMemoryDownSql();
  await runner.release();
  assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
  const replicaRunner = source.createQueryRunner("slave");
  await replicaRunner.manager.transaction(async (manager) => {
    assert.equal(await manager.count("tag"), 2);
    assert.equal((await manager.query(SHOW_PRIMARY_COUNT))[0].Value, "0");
  });
  await replicaRunner.release();
  await source.transaction(async (manager) => {
    const [[product], count] = await manager.findAndCount("product", { relations: { tags: true }, take: 1 });
    assert.deepEqual([count, product.tags.length], [1, 2]);
    await manager.delete("product", product.id);
    assert.deepEqual(await manager.query("SELECT * FROM product_tags_tag"), []);
  });
  await source.dropDatabase();
  await source.destroy();
}

({ knex: runKnex, sequelize: runSequelize, typeorm: runTypeOrm })[framework]();
