-- The order page: one SELECT that joins five tables on different shard keys. Checks every row.
--   sysbench benchmarks/order_page.lua CONNECTION_OPTIONS prepare
--   sysbench benchmarks/order_page.lua CONNECTION_OPTIONS --threads=64 --rate=5000 --percentile=99 --time=60 run
-- With --rate, sysbench is open-loop, and its latency includes the time in its queue.

sysbench.cmdline.options = {orders = {"Number of orders", 200000}}

local ITEMS_PER_ORDER = 3
local ROWS_PER_INSERT = 1000
local QUERY = "SELECT o.order_number, u.name, l.title, s.shop_name, i.quantity FROM page_orders o"
  .. " JOIN page_users u ON u.id = o.buyer_id JOIN page_items i ON i.order_id = o.id"
  .. " JOIN page_listings l ON l.id = i.listing_id JOIN page_sellers s ON s.id = l.seller_id WHERE o.id = %d"

local connection

-- Every table has as many rows as there are orders, so any id maps to an existing row.
local function derive_id(id, salt)
  return (id * 7919 + salt * 104729) % sysbench.opt.orders + 1
end

local function load_table(name, columns, format_rows)
  connection:query("DROP TABLE IF EXISTS " .. name)
  connection:query(string.format("CREATE TABLE %s (%s)", name, columns))
  for first = 1, sysbench.opt.orders, ROWS_PER_INSERT do
    local rows = {}
    for id = first, math.min(first + ROWS_PER_INSERT - 1, sysbench.opt.orders) do
      rows[#rows + 1] = format_rows(id)
    end
    connection:query(string.format("INSERT INTO %s VALUES %s", name, table.concat(rows, ",")))
  end
  connection:query("ANALYZE TABLE " .. name)
end

function thread_init()
  connection = sysbench.sql.driver():connect()
end

function prepare()
  thread_init()
  load_table("page_users", "id BIGINT PRIMARY KEY, name VARCHAR(120)", function(id)
    return string.format("(%d,'user %d')", id, id)
  end)
  load_table("page_sellers", "id BIGINT PRIMARY KEY, shop_name VARCHAR(120)", function(id)
    return string.format("(%d,'shop %d')", id, id)
  end)
  load_table("page_listings", "id BIGINT PRIMARY KEY, seller_id BIGINT, title VARCHAR(200)", function(id)
    return string.format("(%d,%d,'listing %d')", id, derive_id(id, 8), id)
  end)
  load_table("page_orders", "id BIGINT PRIMARY KEY, buyer_id BIGINT, order_number VARCHAR(20)", function(id)
    return string.format("(%d,%d,'ZB-%d')", id, derive_id(id, 9), id)
  end)
  local item_columns = "order_id BIGINT, quantity INT, listing_id BIGINT, PRIMARY KEY (order_id, quantity)"
  load_table("page_items", item_columns, function(id)
    local rows = {}
    for quantity = 1, ITEMS_PER_ORDER do
      rows[quantity] = string.format("(%d,%d,%d)", id, quantity, derive_id(id, quantity))
    end
    return table.concat(rows, ",")
  end)
end

function event()
  local id = sysbench.rand.pareto(1, sysbench.opt.orders)
  local result = connection:query(string.format(QUERY, id))
  local is_seen = {}
  assert(result.nrows == ITEMS_PER_ORDER, "order " .. id .. " has the wrong number of rows")
  for _ = 1, ITEMS_PER_ORDER do
    local row = result:fetch_row()
    local listing = derive_id(id, tonumber(row[5]))
    local expected = string.format("ZB-%d|user %d|listing %d|shop %d",
      id, derive_id(id, 9), listing, derive_id(listing, 8))
    assert(table.concat(row, "|", 1, 4) == expected and not is_seen[row[5]], "order " .. id .. " has a wrong row")
    is_seen[row[5]] = true
  end
  result:free()
end
