//! What an earlier release stored comes the whole way: through the bridge, and into this release.
//!
//! `packaging/old-release` builds each binary once: `cargo test --test operations upgrade -- --ignored`.
//! The bridge never changes, and its own commit has its tests, such as those of damaged tables.

mod bridge;
mod ledger;
mod release;
mod scenarios;
mod stored;
mod traffic;

/// Makes a module with a test of each scenario for one release.
macro_rules! suite {
    ($name:ident, $release:ident $(, $more:ident::$scenario:ident)*) => {
        suite!(@all $name, $release,
            scenarios::a_full_pool_comes_through,
            scenarios::a_running_pool_and_its_dump_come_through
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

suite!(from_0_1, V0_1, scenarios::keys_still_expire);
suite!(
    from_0_2,
    V0_2,
    bridge::its_servers_are_kept_out_of_the_pool,
    scenarios::ids_and_hashes_come_through_in_a_cluster_that_has_accepted_a_loss
);
suite!(
    from_0_3,
    V0_3,
    bridge::kills_at_each_step_lose_nothing,
    scenarios::a_refund_with_the_id_of_an_earlier_spend_is_refused,
    scenarios::old_servers_that_are_labelled_can_lose_a_rack
);
suite!(
    from_0_4,
    V0_4,
    ledger::its_folder_goes_on_and_restores_budgets_and_ids,
    ledger::its_folder_restores_a_new_cluster,
    scenarios::a_stale_table_undoes_nothing
);
suite!(
    from_0_5,
    V0_5,
    bridge::a_coordinator_that_missed_the_bridge_is_filled_anew,
    bridge::only_the_coordinators_need_the_bridge_and_each_step_can_be_taken_back,
    ledger::its_folder_goes_on_and_restores_budgets_and_ids,
    ledger::its_folder_restores_a_new_cluster,
    scenarios::a_server_may_be_lost_after_the_bridge,
    scenarios::its_tables_stay_wide_through_a_repair_and_turn_narrow_as_they_grow
);
