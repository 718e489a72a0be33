//! The Prometheus form of a sample.

use std::fmt;
use std::sync::Arc;

use mojave_monitor::get_start_time_s;
use mojave_network::Statistics;
use mojave_storage::SyncDurations;
use mojave_types::{CommitteeSize, Micros, ValidatorId, ValidatorStatus};
use mojave_validator::DiskPressure;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use super::peer_watch::PeerSample;

const LATENCY_BUCKETS_MS: [u32; 12] = [10, 25, 50, 100, 150, 200, 300, 500, 1000, 2000, 5000, 10_000];

#[derive(Clone, Debug, Default)]
pub(super) struct Sample {
    pub status: ValidatorStatus,
    pub has_quorum: bool,
    pub lacks_unarchived_blocks: bool,
    pub has_damaged_checkpoint: bool,
    pub transport: Statistics,
    /// The other members of its committee.
    pub peers: Vec<PeerSample>,
    pub sync_durations: Arc<SyncDurations>,
    pub disk_pressure: DiskPressure,
    pub disk_available_bytes: u64,
    pub channel_stall: Micros,
    pub wall_time_ms: u64,
}

impl Sample {
    pub fn is_ready(&self) -> bool {
        self.status.is_ready && self.has_quorum
    }

    fn is_faulty(&self, peer: &PeerSample) -> bool {
        !peer.link.is_connected || peer.is_stalled || self.status.misbehaving.contains(peer.id.index)
    }

    /// Returns how many further members may fail. It is negative if more than f have.
    fn count_spare_faults(&self) -> i64 {
        let size = CommitteeSize(self.peers.len() + 1);
        let working_count = self.peers.iter().filter(|peer| !self.is_faulty(peer)).count()
            + usize::from(self.status.is_ready);
        let count = working_count as i64 - size.quorum() as i64;
        // Connections that carry nothing show no faulty peer.
        if self.has_quorum { count } else { count.min(-1) }
    }

    fn encode_peers(&self, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
        type Family<'a> = (&'a str, &'a str, MetricType, &'a dyn Fn(&PeerSample) -> f64);
        #[rustfmt::skip]
        let families: [Family<'_>; 8] = [
            ("peer_connected", "1 if the member is connected.", MetricType::Gauge, &|peer| peer.link.is_connected.into()),
            ("peer_faulty", "1 if the member is disconnected, has misbehaved or has missed the rounds of 10 s.", MetricType::Gauge,
                &|peer| self.is_faulty(peer).into()),
            ("peer_lag_rounds", "This validator's round minus the newest one that the member has claimed.", MetricType::Gauge,
                &|peer| peer.lag_rounds as f64),
            ("peer_round_trip_seconds", "The smoothed round trip to the member, or 0 without a connection.", MetricType::Gauge,
                &|peer| peer.link.round_trip.as_secs_f64()),
            ("peer_queued_bytes", "Bytes that wait to be sent to the member.", MetricType::Gauge, &|peer| peer.link.queued_bytes as f64),
            ("peer_sent_bytes", "Bytes in frames for the member, including dropped ones.", MetricType::Counter,
                &|peer| peer.traffic.sent_bytes as f64),
            ("peer_received_bytes", "Bytes in frames from the member.", MetricType::Counter, &|peer| peer.traffic.received_bytes as f64),
            ("peer_lost_packets", "UDP packets from the member that did not arrive, on the current connection.", MetricType::Counter,
                &|peer| peer.link.lost_packet_count as f64),
        ];
        for (name, help, metric_type, get_value) in families {
            let mut encoder = encoder.encode_descriptor(name, help, None, metric_type)?;
            for peer in &self.peers {
                let labels = [("peer", peer.id.to_string())];
                let encoder = encoder.encode_family(&labels)?;
                match metric_type {
                    MetricType::Counter => ConstCounter::new(get_value(peer) as u64).encode(encoder)?,
                    _ => ConstGauge::new(get_value(peer)).encode(encoder)?,
                }
            }
        }
        Ok(())
    }
}

pub(super) fn encode_metrics(id: ValidatorId, sample: Sample) -> String {
    let labels = [("shard", id.shard.to_string()), ("validator", id.to_string())];
    let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
    let mut registry = Registry::with_prefix_and_labels("mojave", labels);
    registry.register_collector(Box::new(sample));
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

impl Collector for Sample {
    fn encode(&self, mut encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let Self {
            status, transport, disk_pressure, disk_available_bytes, channel_stall, wall_time_ms, ..
        } = self;
        #[rustfmt::skip]
        let gauges = [
            ("ready", "1 unless the validator is recovering, catching up, cut off or out of disk space.", self.is_ready().into()),
            ("has_quorum", "1 if it is connected to 2f other members, and no round or certificate is overdue.", self.has_quorum.into()),
            ("start_time_seconds", "When the process started.", get_start_time_s()),
            ("intact", "1 if it is ready and has its checkpoint, every volume and every unarchived block. Replace a disk only while all other members are intact.",
                (self.is_ready() && status.missing_volume_count == 0 && !self.lacks_unarchived_blocks && !self.has_damaged_checkpoint).into()),
            ("checkpoint_damaged", "1 while its checkpoint is missing, unreadable or differs from the certified one.", self.has_damaged_checkpoint.into()),
            ("disk_pressure", "0 normally, 1 as a warning, 2 while it refuses requests, 3 while it pauses.", *disk_pressure as u64),
            ("disk_available_bytes", "The free space of the data directory's file system.", *disk_available_bytes),
            ("round", "The current consensus round.", status.round.0),
            ("executed_height", "The newest executed block.", status.executed_height.0),
            ("certified_height", "The newest certified block.", status.certified_height.0),
            ("archived_height", "The newest block read back from the archive.", status.archived_height.0),
            ("unarchived_volumes", "Volumes not read back from the archive.", status.unarchived_volume_count),
            ("epoch", "The version of the ownership map.", status.epoch.0),
            ("eligible_validators", "Members that can be leaders.", status.eligible.len() as u64),
            ("misbehaving_validators", "Members that sent invalid messages.", status.misbehaving.len() as u64),
            ("dag_bytes", "The size of the DAG in memory.", status.dag_bytes),
            ("log_bytes", "The size of the write-ahead log.", status.log_bytes),
            ("snapshot_bytes", "An estimate of the size of the live state.", status.snapshot_bytes),
            ("missing_volumes", "Volumes that are missing, damaged or not checked yet.", status.missing_volume_count),
            ("pending_requests", "Admitted requests that are not committed.", status.pending_request_count),
            ("unacknowledged_segments", "The backlog of all channels.", status.unacknowledged_segment_count),
            ("channel_stall_milliseconds", "The longest time for which a channel with a backlog has had no acknowledgement.",
                channel_stall / 1000),
            ("max_commit_gap_milliseconds", "The longest stall since the start.", status.max_commit_gap_ms),
            ("unconfirmed_clock_jump_milliseconds", "A jump of the wall clock that timestamps do not follow yet.",
                status.unconfirmed_clock_jump_ms),
            ("validator_connections", "Connections to validators.", transport.validator_connection_count as u64),
            ("client_connections", "Connections from clients.", transport.client_connection_count as u64),
            ("inbound_handshakes", "Connections whose peer is not authenticated.", transport.handshake_count as u64),
            ("next_credential_expiry_seconds", "When the credential of a connected client next expires, or 0.",
                transport.next_credential_expiry_ms.unwrap_or(0) / 1000),
            ("validator_buffer_bytes", "Bytes buffered for validators.", transport.validator_buffer_bytes as u64),
            ("client_buffer_bytes", "Bytes buffered for clients.", transport.client_buffer_bytes as u64),
        ];
        for (name, help, value) in gauges {
            ConstGauge::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)?;
        }
        let help = "How many further members of the committee may fail: f, less the faulty peers, less 1 while this validator recovers. It is negative without a quorum.";
        let spare_faults = ConstGauge::new(self.count_spare_faults());
        spare_faults.encode(encoder.encode_descriptor("spare_faults", help, None, MetricType::Gauge)?)?;
        let (ledger_time_ms, wall_time_ms) = (status.ledger_time_ms as f64, *wall_time_ms as f64);
        for (name, help, value_ms) in [
            ("ledger_time_seconds", "The time of the newest executed block.", ledger_time_ms),
            (
                "ledger_time_lead_seconds",
                "Ledger time minus this machine's clock.",
                ledger_time_ms - wall_time_ms,
            ),
        ] {
            let encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value_ms / 1000.0).encode(encoder)?;
        }
        let counters = [
            ("executed_entries", "Entries in executed blocks.", status.executed_entry_count),
            ("overloaded_refusals", "Requests refused as overloaded.", status.overloaded_refusal_count),
            ("event_loop_turns", "Wake-ups of the protocol thread.", transport.turn_count),
            ("sent_frames", "Frames queued for sending.", transport.sent_frame_count),
            ("sent_bytes", "Bytes in sent frames.", transport.sent_bytes),
            ("received_frames", "Frames received.", transport.received_frame_count),
            ("received_bytes", "Bytes in received frames.", transport.received_bytes),
            ("datagram_frames", "Sent frames that took UDP.", transport.datagram_frame_count),
            ("sent_packets", "UDP packets, with parity and reports.", transport.sent_packet_count),
            ("lost_packets", "UDP packets from peers that did not arrive.", transport.lost_packet_count),
            ("refused_clients", "Clients without a valid credential.", transport.refused_client_count),
            ("dropped_frames", "Frames for a full queue or a closed client.", transport.dropped_frame_count),
        ];
        for (name, help, value) in counters {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)?;
        }
        self.encode_peers(&mut encoder)?;
        encode_sync_durations(&self.sync_durations, &mut encoder)?;
        encode_commit_latency(&status.commit_latency_counts, &mut encoder)
    }
}

fn encode_sync_durations(durations: &SyncDurations, encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
    let buckets = durations.list_buckets();
    let total_count = buckets.iter().map(|(_, count)| count).sum();
    let help = "The time of each fsync of the write-ahead log, for which votes and proposals wait.";
    let mut encoder = encoder.encode_descriptor("log_fsync_seconds", help, None, MetricType::Histogram)?;
    encoder.encode_histogram::<NoLabelSet>(durations.get_total().as_secs_f64(), total_count, &buckets, None)
}

fn encode_commit_latency(counts: &[(u32, u64)], encoder: &mut DescriptorEncoder<'_>) -> fmt::Result {
    let bounds =
        LATENCY_BUCKETS_MS.iter().map(|bound_ms| f64::from(*bound_ms) / 1000.0).chain([f64::INFINITY]);
    let mut buckets: Vec<(f64, u64)> = bounds.map(|bound| (bound, 0)).collect();
    for (latency_ms, count) in counts {
        buckets[LATENCY_BUCKETS_MS.partition_point(|bound_ms| bound_ms < latency_ms)].1 += count;
    }
    let sum = counts.iter().map(|(latency_ms, count)| f64::from(*latency_ms) / 1000.0 * *count as f64).sum();
    let total_count = counts.iter().map(|(_, count)| count).sum();
    let help = "The time from the arrival of a request here to its commit here.";
    let mut encoder =
        encoder.encode_descriptor("commit_latency_seconds", help, None, MetricType::Histogram)?;
    encoder.encode_histogram::<NoLabelSet>(sum, total_count, &buckets, None)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mojave_network::LinkStatistics;
    use mojave_types::{ShardId, ValidatorIndex, ValidatorSet};

    use super::*;
    use crate::process::peer_watch::Traffic;

    /// Returns the sample of a ready validator 0-0 whose 9 peers work.
    fn build_healthy_sample() -> Sample {
        let build_peer = |index| PeerSample {
            id: ValidatorId { shard: ShardId(0), index: ValidatorIndex(index) },
            link: LinkStatistics {
                is_connected: true,
                round_trip: Duration::from_millis(50),
                ..Default::default()
            },
            traffic: Traffic { sent_bytes: 7, received_bytes: 8 },
            lag_rounds: 0,
            is_stalled: false,
        };
        let status = ValidatorStatus { is_ready: true, ..ValidatorStatus::default() };
        Sample { status, has_quorum: true, peers: (1..10).map(build_peer).collect(), ..Sample::default() }
    }

    #[test]
    fn each_faulty_member_uses_one_spare_fault() {
        let mut sample = build_healthy_sample();
        assert_eq!(sample.count_spare_faults(), 3);
        sample.peers[0].link.is_connected = false;
        assert_eq!(sample.count_spare_faults(), 2);
        (sample.peers[0].is_stalled, sample.peers[1].is_stalled) = (true, true);
        assert_eq!(sample.count_spare_faults(), 1);
        sample.status.misbehaving = ValidatorSet(1 << 9);
        assert_eq!(sample.count_spare_faults(), 0);
        sample.status.is_ready = false;
        assert_eq!(sample.count_spare_faults(), -1);
        sample.has_quorum = false;
        assert_eq!(sample.count_spare_faults(), -1);
        assert_eq!(Sample { has_quorum: false, ..build_healthy_sample() }.count_spare_faults(), -1);
    }

    #[test]
    fn alert_rules_use_only_metrics_that_exist() {
        let rules = include_str!("../../../../packaging/alerts.yml");
        let text =
            encode_metrics(ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) }, Sample::default());
        // The names of other services' metrics are regular expressions, which leave only the prefix here.
        let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
        let names: Vec<_> = words.filter(|word| word.starts_with("mojave_") && *word != "mojave_").collect();
        assert!(!names.is_empty());
        // `tests/operations` checks those of the services.
        let is_of_service =
            |name: &str| name.starts_with("mojave_archiver_") || name.starts_with("mojave_gateway_");
        for name in names.into_iter().filter(|name| !is_of_service(name)) {
            assert!(text.contains(&format!("\n{name}{{")), "{name} is not in {text}");
        }
    }

    #[test]
    fn validator_that_lacks_unarchived_blocks_or_its_checkpoint_is_not_intact() {
        for (lacks_unarchived_blocks, has_damaged_checkpoint, expected) in
            [(false, false, 1), (true, false, 0), (false, true, 0)]
        {
            let status = ValidatorStatus { is_ready: true, ..ValidatorStatus::default() };
            let sample = Sample {
                status,
                has_quorum: true,
                lacks_unarchived_blocks,
                has_damaged_checkpoint,
                ..Sample::default()
            };
            let text = encode_metrics(ValidatorId { shard: ShardId(0), index: ValidatorIndex(0) }, sample);
            assert!(
                text.contains(&format!(r#"mojave_intact{{shard="0",validator="0-0"}} {expected}"#)),
                "{text}"
            );
        }
    }

    #[test]
    fn metrics_have_labels_and_cumulative_buckets() {
        let mut sample = build_healthy_sample();
        sample.sync_durations.record_sync(Duration::from_micros(1000));
        sample.sync_durations.record_sync(Duration::from_micros(1001));
        sample.status.round = mojave_types::Round(7);
        sample.status.commit_latency_counts = vec![(100, 2), (101, 1), (60_000, 1)];
        (sample.status.ledger_time_ms, sample.wall_time_ms) = (1000, 3500);
        sample.transport.sent_frame_count = 9;
        let text = encode_metrics(ValidatorId { shard: ShardId(2), index: ValidatorIndex(3) }, sample);
        for expected in [
            r#"mojave_round{shard="2",validator="2-3"} 7"#,
            r#"mojave_ledger_time_lead_seconds{shard="2",validator="2-3"} -2.5"#,
            r#"mojave_spare_faults{shard="2",validator="2-3"} 3"#,
            r#"mojave_peer_round_trip_seconds{shard="2",validator="2-3",peer="0-1"} 0.05"#,
            r#"mojave_peer_received_bytes_total{shard="2",validator="2-3",peer="0-9"} 8"#,
            r#"mojave_log_fsync_seconds_bucket{shard="2",validator="2-3",le="0.001"} 1"#,
            r#"mojave_log_fsync_seconds_bucket{shard="2",validator="2-3",le="0.0025"} 2"#,
            r#"mojave_sent_frames_total{shard="2",validator="2-3"} 9"#,
            r#"mojave_commit_latency_seconds_bucket{shard="2",validator="2-3",le="0.1"} 2"#,
            r#"mojave_commit_latency_seconds_bucket{shard="2",validator="2-3",le="0.15"} 3"#,
            r#"mojave_commit_latency_seconds_bucket{shard="2",validator="2-3",le="+Inf"} 4"#,
        ] {
            assert!(text.lines().any(|line| line == expected), "{expected} is not in {text}");
        }
    }
}
