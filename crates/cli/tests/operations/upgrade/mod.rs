//! What an earlier release stored comes through the upgrade whole.
//!
//! Each scenario runs against the binary of each release, which `packaging/old-release` builds once:
//! `cargo test --test operations upgrade -- --ignored`. Only `old_tables` knows the bytes of a table.

mod bridge;
mod ledger;
mod old_tables;
mod release;
mod scenarios;
mod stored;
mod traffic;

/// Makes a module with a test of each scenario for one release. `@former` adds those of tables without checks.
macro_rules! suite {
    ($name:ident, $release:ident, $($more:ident::$scenario:ident),*) => {
        suite!(@all $name, $release,
            scenarios::a_running_pool_of_owned_shards_comes_through,
            scenarios::a_running_pool_of_pooled_shards_comes_through,
            scenarios::a_running_pool_with_a_server_away_comes_through,
            scenarios::a_stale_table_undoes_nothing,
            scenarios::a_server_may_go_away_as_the_upgrade_begins,
            scenarios::kills_in_the_middle_of_the_upgrade_lose_nothing,
            scenarios::a_pool_that_takes_no_more_keys_comes_through,
            scenarios::each_replica_has_everything_afterwards,
            scenarios::old_servers_that_are_labelled_can_lose_a_rack,
            scenarios::keys_still_expire,
            scenarios::the_old_release_refuses_upgraded_folders_and_harms_none,
            bridge::finalizing_can_be_repeated_and_undone,
            bridge::a_coordinator_that_never_joins_leaves_its_folder_to_the_old_release,
            scenarios::a_dump_loads_whole
            $(, $more::$scenario)*
        );
    };
    (@former $name:ident, $release:ident, $($more:ident::$scenario:ident),*) => {
        suite!($name, $release,
            old_tables::one_old_table_gives_no_older_value_and_loses_no_key_while_the_other_is_away,
            old_tables::zeros_in_an_old_table_make_no_key_absent_while_the_other_is_away,
            old_tables::slots_get_their_checks_although_bits_have_flipped_in_one_table,
            old_tables::another_shards_bytes_in_an_old_table_add_no_key_and_cost_none,
            old_tables::a_large_old_table_that_is_wiped_is_mended_from_the_other,
            old_tables::a_stray_copy_of_a_slot_does_not_bring_its_deleted_key_back,
            old_tables::stray_copies_bring_no_key_back_beside_noise_in_the_other_table,
            old_tables::a_stray_copy_brings_no_key_back_because_the_other_table_has_wiped_cells,
            old_tables::a_slot_that_looks_emptied_in_one_table_is_settled_by_the_logs,
            old_tables::a_last_old_table_is_refused_until_it_is_accepted,
            old_tables::a_last_table_that_leads_to_older_records_is_not_believed,
            old_tables::the_last_tables_of_a_pool_that_has_lived_are_saved_whole,
            bridge::a_pool_without_room_is_refused_and_can_be_dumped,
            old_tables::a_write_that_is_only_in_a_killed_nodes_log_comes_through
            $(, $more::$scenario)*
        );
    };
    (@all $name:ident, $release:ident, $($module:ident::$scenario:ident),*) => {
        mod $name {$(
            #[test]
            #[ignore = "builds an earlier release"]
            fn $scenario() {
                super::$module::$scenario(super::release::Release::$release);
            }
        )*}
    };
}

suite!(
    @former from_0_1,
    V0_1,
    old_tables::a_slot_that_a_replay_has_passed_over_is_not_lost,
    old_tables::one_replica_of_a_log_without_footers_is_not_believed,
    old_tables::a_wiped_log_that_is_kept_costs_at_most_its_last_write
);
suite!(
    @former from_0_2,
    V0_2,
    scenarios::a_refund_with_the_id_of_an_earlier_spend_is_refused,
    scenarios::ids_and_hashes_come_through_in_a_cluster_that_has_accepted_a_loss,
    old_tables::a_flipped_bit_that_leads_to_an_older_record_costs_no_key,
    old_tables::a_slot_that_a_replay_has_passed_over_is_not_lost,
    old_tables::one_replica_of_a_log_without_footers_is_not_believed,
    old_tables::a_wiped_log_that_is_kept_costs_at_most_its_last_write
);
suite!(
    @former from_0_3,
    V0_3,
    scenarios::a_refund_with_the_id_of_an_earlier_spend_is_refused,
    old_tables::a_slot_that_looks_emptied_in_a_cleaned_pool_is_kept_for_the_operator,
    old_tables::a_whole_table_of_disputed_slots_costs_no_value,
    old_tables::a_doubled_slot_in_a_last_table_undoes_no_later_delete,
    old_tables::disputed_values_are_saved_from_both_tables,
    old_tables::tables_that_barely_fit_never_crowd_the_pool,
    old_tables::tables_that_would_fill_the_pool_wait_for_room
);
suite!(
    from_0_4,
    V0_4,
    ledger::its_folder_goes_on_and_restores_budgets_and_ids,
    ledger::its_folder_restores_a_new_cluster
);
suite!(@all from_0_5, V0_5, bridge::only_the_coordinators_need_the_bridge);
