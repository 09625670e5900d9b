//! A NIC keeps a waiting connection as a seed, and a message of one packet may never get more than that. Neither may show.

use crate::study::*;

const FABRIC: &str = "
    topology = { kind = 'clos', children = [4, 3, 2], parents = [1, 2, 2] }
    links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '200ns', global = '400ns' } }
    router = { kind = 'ethernet', delay = '300ns', ecn = { min = '2kB', max = '20kB' } }
    routing.kind = 'ecmp'
    transport.kind = 'uet'
    traffic = [
        { kind = 'alltoall', size = '2KiB', iterations = 8 },
        { kind = 'uniform', size = '300B', messages = 200, load = 0.05 },
        { kind = 'incast', to = [1], size = '4KiB', messages = 3, load = 0.01, start = '20us' },
    ]
";

/// A run that records its messages has no lone packets, and no seeds at its receivers.
#[test]
fn short_messages_have_the_same_figures_whether_or_not_each_gets_a_whole_connection() {
    for (keys, incident) in [
        ("", "packets/marked"),
        ("router = { queue = '24kB', trimming = true }", "packets/trimmed"),
        ("links.loss = 0.004", "packets/retransmitted"),
        ("links.loss = 0.004\ntransport.max_retries = 0", "messages/failed"),
        ("transport.retransmit_after = '9us'", "packets/duplicates"),
        ("transport.congestion_control = 'dctcp'", "packets/marked"),
        ("transport.congestion_control = 'swift'\nrouter.queue = '900kB'", "packets/marked"),
        ("transport.connections = 'per-message'\nlinks.loss = 0.004", "packets/retransmitted"),
        ("transport.kind = 'roce'", "packets/marked"),
        ("transport.kind = 'roce'\ntopology.planes = 2\nlinks.loss = 0.004", "packets/retransmitted"),
        (
            "topology.planes = 2\nfaults = [{ kind = 'link-down', at = '15us', random = 9 }]",
            "packets/detoured",
        ),
    ] {
        let study = Study::whole(FABRIC).with(keys);
        let (plain, recorded) = (study.run(), study.with("output.records = ['messages']").run());
        assert!(plain.count(incident) > 0, "no {incident} in\n{study}");
        assert_eq!(plain.json, recorded.json, "{study}");
    }
}
