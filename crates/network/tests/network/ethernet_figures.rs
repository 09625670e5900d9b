//! The figures of Ethernet fabrics of unusual sizes.

use crate::study::*;

const ONE_MESSAGE: &str = "messages = 1, arrivals = 'together', size = '1200B'";

#[test]
fn only_the_classes_in_use_have_queues() {
    for class in [0, 7] {
        let study = ethernet(&switch(4)).with("router.queue = '10000B'");
        let outcome = study.flow(0, 1, &format!("{ONE_MESSAGE}, class = {class}")).run();
        assert_eq!(outcome.count("inventory/buffer_bytes_per_router"), 4 * 10_000);
    }
}

#[test]
fn a_frame_counts_all_its_hops() {
    assert_eq!(ethernet(&mesh("[300]")).flow(0, 299, ONE_MESSAGE).check().count("mean_hops"), 300);
}

#[test]
fn a_large_control_queue_on_a_slow_link_drops_nothing() {
    let study = ethernet(&switch(5)).with("links.bandwidth = '1Mbps'\ntransport.retransmit_after = '100s'");
    let study = study.with("router.queue = '1MiB'").traffic("kind = 'alltoall', size = '12000B'");
    let with = |bytes: u64| study.with(&format!("router.control_queue = '{bytes}B'")).run().json;
    // The time of so many bytes is just over 2⁴⁸ ps.
    assert_eq!(with(35_184_373), with(1_000_000));
}
