# Migrates and queries a shop with Active Record. Arguments: PORT DATABASE READ_ONLY_USER.
require "active_record"

server = { adapter: "mysql2", host: "127.0.0.1", port: ARGV[0], database: ARGV[1], password: ENV["MYSQL_PWD"] }
ActiveRecord::Base.legacy_connection_handling = false
ActiveRecord::Base.connects_to(
  database: { writing: server.merge(username: "root"), reading: server.merge(username: ARGV[2], replica: true) }
)

class CreateShop < ActiveRecord::Migration[6.1]
  def change
    create_table(:buyers) { |table| table.string :email, index: { unique: true } }
    create_table :orders do |table|
      table.references :buyer, foreign_key: { on_delete: :cascade }
      table.decimal :amount, precision: 8, scale: 2, index: true
      table.text :note, index: { length: 8 }
      table.timestamps
    end
    create_join_table :buyers, :orders
  end
end

class ChangeShop < ActiveRecord::Migration[6.1]
  def change
    rename_column :orders, :amount, :total
    change_column_null :orders, :total, false, 1
    add_column :orders, :details, :json, after: :id
    add_check_constraint :orders, "total > 0", name: "positive"
  end
end

class Buyer < ActiveRecord::Base
  has_many :orders
end

class Order < ActiveRecord::Base
  belongs_to :buyer
end

def assert_equal(expected, actual)
  raise "expected #{expected.inspect}, got #{actual.inspect}" unless expected == actual
end

def migrate_and_dump(direction, version)
  migrations = [CreateShop.new("CreateShop", 1), ChangeShop.new("ChangeShop", 2)]
  ActiveRecord::Migrator.new(direction, migrations, ActiveRecord::SchemaMigration, version).migrate
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

first_schema = migrate_and_dump(:up, 1)
migrate_and_dump(:up, 2)
buyer = Buyer.create!(email: "ann", orders: (1..3).map { |total| Order.new(total: total, details: { size: total }) })
assert_equal buyer, Buyer.create_or_find_by!(email: "ann")
buyer.with_lock do
  Order.joins(:buyer).where(buyers: { email: "ann" }).update_all("total = total + 1")
  Order.transaction(requires_new: true) do
    Order.delete_all
    raise ActiveRecord::Rollback
  end
end
assert_equal({ "ann" => 9 }, Buyer.joins(:orders).group(:email).sum(:total))
assert_equal 3, Buyer.eager_load(:orders).first.orders.size
assert_equal 3, Order.distinct.to_a.size
ActiveRecord::Base.connected_to(role: :reading) do
  Order.transaction do
    assert_equal 3, Order.joins(:buyer).count
    assert_equal "0", Order.connection.select_one("SHOW STATUS LIKE 'Primary_statements'")["Value"]
  end
end
buyer.delete
assert_equal 0, Order.count
assert_equal first_schema, migrate_and_dump(:down, 1)
migrate_and_dump(:down, 0)
assert_equal false, ActiveRecord::Base.connection.table_exists?(:orders)
