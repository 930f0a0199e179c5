package io.cellgate.router.variables;

import io.cellgate.sql.SqlError;
import java.util.Set;

/** The session variables that MySQL 8.4 lets a client set, and that cellgate lacks. */
final class UnsupportedVariables {
  private static final Set<String> NAMES =
      Set.of(
          """
          big_tables binlog_direct_non_transactional_updates binlog_format binlog_row_image
          binlog_row_value_options binlog_rows_query_log_events binlog_transaction_compression
          binlog_transaction_compression_level_zstd block_encryption_mode bulk_insert_buffer_size
          character_set_filesystem completion_type connection_memory_chunk_size
          connection_memory_limit default_collation_for_utf8mb4 default_table_encryption
          default_tmp_storage_engine default_week_format div_precision_increment
          end_markers_in_json eq_range_index_dive_limit explain_format explain_json_format_version
          generated_random_password_length global_connection_memory_tracking
          group_replication_consistency gtid_next histogram_generation_max_mem_size identity
          immediate_server_version innodb_ddl_buffer_size innodb_ddl_threads
          innodb_ft_enable_stopword innodb_ft_user_stopword_table innodb_parallel_read_threads
          innodb_table_locks innodb_tmpdir insert_id internal_tmp_mem_storage_engine
          join_buffer_size keep_files_on_create last_insert_id lc_messages lc_time_names
          low_priority_updates max_delayed_threads max_error_count max_heap_table_size
          max_insert_delayed_threads max_length_for_sort_data max_points_in_geometry
          max_seeks_for_key max_sort_length max_sp_recursion_depth min_examined_row_limit
          myisam_sort_buffer_size myisam_stats_method net_retry_count old_alter_table
          optimizer_max_subgraph_pairs optimizer_prune_level optimizer_search_depth
          optimizer_switch optimizer_trace optimizer_trace_features optimizer_trace_limit
          optimizer_trace_max_mem_size optimizer_trace_offset original_commit_timestamp
          original_server_version parser_max_mem_size preload_buffer_size
          print_identified_with_as_hex profiling profiling_history_size pseudo_replica_mode
          pseudo_slave_mode pseudo_thread_id query_alloc_block_size query_prealloc_size rand_seed1
          rand_seed2 range_alloc_block_size range_optimizer_max_mem_size rbr_exec_mode
          read_buffer_size read_rnd_buffer_size require_row_format restrict_fk_on_non_standard_key
          resultset_metadata secondary_engine_cost_threshold select_into_buffer_size
          select_into_disk_sync select_into_disk_sync_delay session_track_state_change
          set_operations_buffer_size show_create_table_skip_secondary_engine
          show_create_table_verbosity show_gipk_in_create_table_and_information_schema
          sort_buffer_size sql_big_selects sql_buffer_result sql_generate_invisible_primary_key
          sql_log_off sql_require_primary_key sql_warnings timestamp tmp_table_size
          transaction_alloc_block_size transaction_allow_batching transaction_prealloc_size
          updatable_views_with_limit use_secondary_engine windowing_use_high_precision
          xa_detach_on_prepare
          """
              .split("\\s+"));

  private UnsupportedVariables() {}

  /** Throws error 1235 if {@code name} is one of them. */
  static void checkAssignable(String name) {
    if (NAMES.contains(name)) {
      throw SqlError.unsupported("setting the variable '" + name + "'");
    }
  }
}
