-- sysbench: the statements of cold_reads.py. A row's value follows from its id, and every answer is checked.
sysbench.cmdline.options = {
   statement = {"read, scan or update", "read"},
   rows = {"Statements choose uniformly among this many rows", 1000},
}

local ffi = require("ffi")

local VALUE_BYTES = 1000
local POOL_BYTES = 200000
local ROWS_PER_INSERT = 500
local ROWS_PER_SCAN = 10
local ROWS_PER_GROUP = 500

local connection, pool

local function get_value(id)
   local offset = id * 7919 % (POOL_BYTES - VALUE_BYTES)
   return pool:sub(offset + 1, offset + VALUE_BYTES)
end

local function get_group(id)
   return math.floor(id / ROWS_PER_GROUP)
end

function thread_init()
   connection = sysbench.sql.driver():connect()
   local letters, state = ffi.new("char[?]", POOL_BYTES), 1
   for index = 0, POOL_BYTES - 1 do
      state = state * 48271 % 2147483647
      letters[index] = 97 + state % 26
   end
   pool = ffi.string(letters, POOL_BYTES)
end

local function load_rows()
   thread_init()
   local stride = sysbench.opt.threads * ROWS_PER_INSERT
   for first_id = sysbench.tid % sysbench.opt.threads * ROWS_PER_INSERT, sysbench.opt.rows - 1, stride do
      local rows = {}
      for id = first_id, first_id + ROWS_PER_INSERT - 1 do
         rows[#rows + 1] = string.format("(%d, %d, 0, '%s')", get_group(id), id, get_value(id))
      end
      local statement = "INSERT INTO cold VALUES " .. table.concat(rows, ",")
      -- A node refuses a bulk write that has waited too long for memory.
      local attempt_count = 1
      while not pcall(connection.query, connection, statement) do
         attempt_count = attempt_count + 1
         assert(attempt_count <= 20, "the rows from id " .. first_id .. " were refused 20 times")
      end
   end
end

sysbench.cmdline.commands = {prepare = {load_rows, sysbench.cmdline.PARALLEL_COMMAND}}

local statements = {}

function statements.read(id)
   local value = connection:query_row(string.format("SELECT v FROM cold WHERE g = %d AND id = %d", get_group(id), id))
   assert(value == get_value(id), "row " .. id .. " has a wrong value")
end

function statements.scan(id)
   local first_id = id - id % ROWS_PER_SCAN
   local result = connection:query(string.format(
      "SELECT v FROM cold WHERE g = %d AND id >= %d ORDER BY id LIMIT %d", get_group(id), first_id, ROWS_PER_SCAN))
   for expected_id = first_id, first_id + ROWS_PER_SCAN - 1 do
      assert(result:fetch_row()[1] == get_value(expected_id), "row " .. expected_id .. " has a wrong value")
   end
end

function statements.update(id)
   connection:query(string.format("UPDATE cold SET n = n + 1 WHERE g = %d AND id = %d", get_group(id), id))
end

function event()
   statements[sysbench.opt.statement](sysbench.rand.uniform(0, sysbench.opt.rows - 1))
end
