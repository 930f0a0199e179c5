-- The clients of measure-neighbors, for sysbench. Command `prepare` loads their tables.
local connection

sysbench.cmdline.options = {
  case = {"The statement to repeat", "point"},
  row_count = {"Rows in table items", 400000},
}

local WIDE_ROW_COUNT = 200
local CATEGORY_COUNT = 1000

local function draw_id()
  return sysbench.rand.uniform(1, sysbench.opt.row_count)
end

local statements = {
  point = function() return "SELECT text FROM items WHERE id = " .. sysbench.rand.pareto(1, sysbench.opt.row_count) end,
  ["hot-key"] = function()
    return sysbench.tid % 2 == 0 and "UPDATE items SET amount = amount + 1 WHERE id = 1"
      or "SELECT amount FROM items WHERE id = 1"
  end,
  ["wide-rows"] = function()
    return "SELECT body FROM documents WHERE id = " .. sysbench.rand.uniform(1, WIDE_ROW_COUNT)
  end,
  ["multi-row-update"] = function()
    local first_id = draw_id()
    return ("UPDATE items SET amount = amount + 1 WHERE id BETWEEN %d AND %d"):format(first_id, first_id + 1000)
  end,
  ["large-shard"] = function() return "SELECT SUM(amount) FROM events WHERE owner = 1" end,
  aggregate = function() return "SELECT category, SUM(amount) FROM items GROUP BY category" end,
  ["long-scan"] = function() return "SELECT * FROM items" end,
  ["all-shards"] = function()
    return ("SELECT id, text FROM items WHERE category = %d ORDER BY id LIMIT 20"):format(draw_id() % CATEGORY_COUNT)
  end,
}

local function insert_rows(table_name, row_count, format_row)
  connection:bulk_insert_init("INSERT INTO " .. table_name .. " VALUES")
  for id = 1, row_count do
    connection:bulk_insert_next(format_row(id))
  end
  connection:bulk_insert_done()
end

function thread_init()
  connection = sysbench.sql.driver():connect()
end

function prepare()
  thread_init()
  connection:query("CREATE TABLE items (id BIGINT PRIMARY KEY, category INT, amount BIGINT, text "
    .. "VARCHAR(120), KEY (category))")
  connection:query("CREATE TABLE events (owner BIGINT, id BIGINT, amount BIGINT, PRIMARY KEY (owner, id))")
  connection:query("CREATE TABLE documents (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
  insert_rows("items", sysbench.opt.row_count, function(id)
    return ("(%d, %d, 0, '%s')"):format(id, id % CATEGORY_COUNT, sysbench.rand.string(("@"):rep(100)))
  end)
  insert_rows("events", sysbench.opt.row_count / 2, function(id) return ("(1, %d, %d)"):format(id, id) end)
  for first_id = 0, WIDE_ROW_COUNT - 1, 20 do
    insert_rows("documents", 20, function(id) return ("(%d, REPEAT('x', 500000))"):format(first_id + id) end)
  end
end

function event()
  connection:query(statements[sysbench.opt.case]())
end
