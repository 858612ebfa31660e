//! What the protocol makes of a driver's voids. `crates/node/tests/node/voids.rs` has the rest.

use tidewire_protocol::SliceRange;
use tidewire_transaction::Slice;

use crate::network::Network;
use crate::*;

#[test]
fn nodes_that_all_refuse_comparisons_stay_in_service_only_if_a_void_explains_that() {
    for is_void in [false, true] {
        let (mut network, nodes) = (Network::mesh(4, |_, _| {}), [0, 1, 2, 3]);
        network.load(&nodes, 200, seconds(10));
        for node in nodes {
            network.pool(node).fails_summaries = true;
            if is_void {
                network.relay(node).note_void(SliceRange { start: Slice(0), end: SliceRange::END_MAX });
            }
        }
        let mut stay_ready = true;
        for _ in 0..15 {
            network.load(&nodes, 200, seconds(1));
            stay_ready &= nodes.iter().all(|&node| network.is_ready(node));
        }
        assert_eq!(stay_ready, is_void);
    }
}
