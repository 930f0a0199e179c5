-- Ten point selects in one transaction. sysbench's oltp_read_only starts with a plain BEGIN,
-- which asks for a read-write transaction and so would run on primaries.
function prepare_statements()
   stmt.begin = con:prepare("START TRANSACTION READ ONLY")
   prepare_commit()
   prepare_point_selects()
end

function event()
   begin()
   execute_point_selects()
   commit()
end
