//! Seeds that have broken a promise, or still do. Each is a test of its own.

macro_rules! cured {
    ($($name:ident: $seed:literal,)*) => {$(
        #[test]
        fn $name() {
            super::passes($seed);
        }
    )*};
}

cured! {
    the_tail_of_a_backlog_of_large_payments_hides_among_the_nodes_own: 8800420,
    an_orphan_sets_out_when_its_lost_parent_expires: 8003491,
    a_node_is_behind_a_capped_peer_that_is_being_filled: 5002177,
    a_peer_says_that_it_has_sent_what_it_could_not_read: 915752,
    a_miss_hides_among_late_stamps_in_the_newest_seconds: 7200864,
    a_burst_crosses_a_distant_full_node_before_it_expires: 7102617,
    the_tail_of_a_backlog_is_not_denied_three_links_on: 3554,
    deliveries_of_what_was_shown_later_put_off_the_timeout: 856,
    a_node_that_waits_for_an_inbound_peer_says_that_it_is_behind: 202535,
    a_backlog_of_one_outbound_peer_of_three_is_not_denied: 201057,
    what_a_peer_had_shown_of_the_floods_slices_is_owed: 206308,
    what_an_inbound_peer_has_left_unproven_counts_after_a_return: 208700,
    nor_is_more_that_it_hides_among_shared_payments: 1001473,
    a_node_that_waits_for_a_dialler_that_has_died_says_that_it_is_behind: 1000182,
    what_a_full_nodes_seed_accepts_just_before_a_cut_is_owed: 1011564,
    and_just_before_it_dies: 306192,
    a_seed_that_dies_just_after_reads_have_failed_leaves_nothing_unproven: 2374,
    a_catch_up_does_not_end_with_a_record_that_has_overflowed: 1002350,
    one_of_three_has_fewer_and_floods_them_over_a_thin_line: 1012308,
    one_dialler_of_three_has_fewer_and_sends_only_orphans: 1011527,
    one_seed_of_two_has_fewer_sends_orphans_and_is_paused: 306972,
    one_seed_of_two_has_fewer_and_its_answers_wait_behind_a_large_payment: 309021,
    a_count_of_a_wide_range_is_met_by_others_before_its_slices_have_come: 1701376,
    a_pull_of_a_slice_that_keeps_gaining_waits_behind_a_cap: 700878,
    what_a_dialler_shows_of_the_floods_slices_during_a_catch_up_is_owed: 600302,
    and_so_is_what_has_become_the_floods_since_it_was_asked_for: 1500031,
    a_catch_up_that_has_timed_out_stays_unfed_until_it_has_compared: 1700611,
    and_so_do_the_nodes_behind_it: 303976,
    a_large_payment_is_slow_to_leave_a_dialler_beyond_a_full_node: 303990,
    one_dialler_of_three_shows_on_one_link_and_dies_a_second_into_the_next: 1003510,
    a_backlog_that_is_flooded_by_way_of_a_dialler_puts_off_the_timeout: 600012,
    and_so_does_one_that_is_pulled_from_it: 500955,
    or_that_its_holder_has_shown_on_another_link: 1501916,
    or_that_it_holds_after_a_blackout: 1700266,
    a_long_catch_up_covers_the_later_stamps_that_its_peer_was_filled_with: 710523,
    the_last_count_of_the_floods_slices_is_owed_as_well_as_the_first: 711993,
    a_holder_that_hangs_up_owes_its_counts_beside_what_is_unresolved: 1710677,
    the_tail_of_a_backlog_is_not_denied_when_a_caveat_is_taken_back: 1711695,
    a_holder_dies_amid_a_pull_of_a_catch_up_that_has_had_only_counts: 4000000,
    a_holder_comes_back_and_dies_while_its_payment_is_being_pulled: 4000073,
    or_just_after_its_first_answer: 4002487,
    or_when_the_first_of_its_backlog_has_come: 6002889,
    a_pull_whose_bodies_were_left_out_proves_nothing: 7012224,
    a_question_that_goes_round_a_ring_does_not_feed_a_node: 7003249,
    what_a_holder_showed_before_a_catch_up_began_is_owed_if_it_dies_in_that: 5002033,
    a_link_comes_up_just_before_a_node_is_ready: 700444,
    a_debt_has_a_stamp_beyond_those_of_a_long_catch_up: 724589,
    a_holder_only_floods_for_half_a_minute: 1721018,
    one_miss_hides_in_a_slice_that_keeps_gaining_behind_a_dialler: 724724,
    and_its_pull_waits_for_the_flood_and_a_cap: 724396,
    a_trickle_of_late_stamps_does_not_keep_up_what_was_once_unresolved: 1901020,
    one_outbound_peer_of_three_cannot_read_them_for_over_half_a_minute: 1000159,
    a_holder_on_a_thin_line_dies_while_a_burst_comes_from_another: 912751,
    a_holder_on_a_thin_line_dies_while_another_fills_the_same_slice: 913786,
    a_holder_is_cut_off_with_one_payment_of_a_slice_that_keeps_gaining: 6012298,
    a_slow_holder_falls_silent_after_others_have_met_its_count: 6013016,
    a_holder_on_a_thin_line_is_paused_amid_its_backlog: 6013139,
    a_holder_goes_down_while_the_nodes_own_line_is_thin: 6103839,
    a_payment_that_two_clients_submit_is_judged_as_one: 812879,
    a_dialler_dies_while_reads_fail: 17,
    a_seed_dies_while_reads_fail: 1914,
    a_dialler_dies_while_the_disk_is_full: 2669,
}

/// A known issue: `journal/bugs/open/T600-gap-though-nothing-is-lost.md`. A wrong answer would be listed first.
#[test]
#[should_panic(expected = "left: {UnsureAfterLoss: ")]
fn a_capped_node_of_a_ring_dies() {
    super::passes(1262);
}

/// Only its question saves the node. Its status says that it is not partial.
#[test]
fn a_payment_is_not_denied_behind_peers_that_wait_for_it() {
    super::passes_in(&crate::network::Form::ASKED, 914342);
}

/// T33.
#[test]
fn a_peer_that_has_gone_leaves_no_stamps_unproven_in_vain() {
    super::passes(8100351);
}

/// W155.
#[test]
fn an_unfed_node_heeds_the_doubt_of_an_inbound_peer_that_is_behind() {
    super::passes(9_500_820);
}

/// W155.
#[test]
fn and_that_of_one_that_is_only_unfed() {
    super::passes(9_500_951);
}
