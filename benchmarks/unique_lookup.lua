-- sysbench: reads rows of unique_lookup.py's table by one column, and checks every answer.
sysbench.cmdline.options = {
   column = {"id or email", "id"},
   rows = {"The number of rows", 100000},
}

local connection

function thread_init()
   connection = sysbench.sql.driver():connect()
end

function event()
   -- Three in four reads go to one row in a hundred.
   local limit = sysbench.rand.uniform(1, 4) > 1 and math.ceil(sysbench.opt.rows / 100) or sysbench.opt.rows
   local id = sysbench.rand.uniform(1, limit)
   local key = sysbench.opt.column == "id" and id or "'user" .. id .. "@example.com'"
   local name = connection:query_row("SELECT name FROM unique_lookup WHERE " .. sysbench.opt.column .. " = " .. key)
   assert(name == "name " .. id, "row " .. id .. " has the name " .. tostring(name))
end
