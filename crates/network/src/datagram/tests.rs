//! The promises of a path. All times are simulated.

use std::time::Duration;

use mojave_types::encode;
use rand::RngExt;

use super::block::Protection;
use super::congestion::INITIAL_WINDOW_BYTES;
use super::format::{Body, MissingBlock, Offer, Status, StreamMessage};
use super::simulation::{Simulation, convert_ms};

const DELAY: Duration = convert_ms(25);

fn open_validator_paths(loss: f64) -> Simulation {
    let mut simulation = Simulation::open(1, DELAY, false);
    simulation.conditions.loss = loss;
    simulation
}

fn get_percentile(delays: &[Duration], percent: usize) -> Duration {
    delays[(delays.len() - 1) * percent / 100]
}

#[test]
fn frames_arrive_once_and_in_order_through_loss_reordering_outages_and_new_ports() {
    for seed in 0..20 {
        let mut simulation = Simulation::open(seed, DELAY, seed % 2 == 0);
        let mut expected = [Vec::new(), Vec::new()];
        for step in 0..1000 {
            let Simulation { conditions, rng, ends, .. } = &mut simulation;
            if step % 50 == 0 {
                conditions.loss = [0.0, 0.01, 0.1, 0.5, 1.0][rng.random_range(0..5)];
                conditions.duplication = conditions.loss.min(0.5) / 10.0;
                conditions.max_jitter = convert_ms([0, 1, 10][rng.random_range(0..3)]);
                ends[1].address.set_port(7000 + u16::from(rng.random_bool(0.2)));
            }
            let (index, max_bytes) = (rng.random_range(0..2), [10, 3000, 100_000][rng.random_range(0..3)]);
            let mut frame = vec![0; rng.random_range(0..max_bytes)];
            rng.fill(&mut frame[..]);
            let pause = convert_ms(rng.random_range(0..50));
            simulation.send_frame(index, &frame, false);
            expected[1 - index].push(frame);
            simulation.run_for(pause);
        }
        simulation.run_for(Duration::from_secs(120));
        for (end, expected) in simulation.ends.iter().zip(&expected) {
            assert!(end.frames.iter().map(|(_, frame)| frame).eq(expected), "seed {seed}");
            assert!(end.stream_item_count > 0 && end.route.get_deadline().is_none(), "seed {seed}");
            assert_eq!(
                end.route.path.sender.count_buffered_bytes() + end.route.path.receiver.count_buffered_bytes(),
                0
            );
        }
    }
}

#[test]
fn four_megabytes_per_second_pass_from_a_cold_start_and_after_a_step_in_load() {
    for (loss, max_delay) in [(0.005, convert_ms(55)), (0.03, convert_ms(60))] {
        for has_step in [false, true] {
            let mut simulation = open_validator_paths(loss);
            if has_step {
                simulation.measure_delays(40_000, convert_ms(50), 200);
            }
            let delays = simulation.measure_delays(200_000, convert_ms(50), 400);
            assert!(get_percentile(&delays, 99) < max_delay, "{loss}: {:?}", &delays[380..]);
            assert_eq!(simulation.ends[0].stream_item_count, 0);
        }
    }
}

#[test]
fn frames_of_600_kb_take_little_parity_and_no_round_trip() {
    let mut simulation = open_validator_paths(0.005);
    let delays = simulation.measure_delays(600_000, convert_ms(150), 100);
    assert!(delays[99] < convert_ms(45), "{delays:?}");
    assert!(simulation.ends[0].sent_packet_count < 100 * 600_000 / 1370 * 112 / 100);
}

#[test]
fn bursts_that_fit_the_window_stay_paced() {
    let mut simulation = open_validator_paths(0.0);
    simulation.measure_delays(300_000, convert_ms(100), 100);
    simulation.send_frame(0, &vec![1; 600_000], false);
    assert!(simulation.take_packets(0).len() < 180);
}

#[test]
fn urgent_frame_passes_a_large_one_and_a_later_frame_does_not() {
    let mut simulation = open_validator_paths(0.0);
    let start = simulation.now;
    simulation.send_frame(0, &vec![1; 4_000_000], false);
    simulation.send_frame(0, b"proposal", false);
    simulation.run_for(convert_ms(40));
    simulation.send_frame(0, b"vote", true);
    simulation.run_for(convert_ms(1000));
    let frames = &simulation.ends[1].frames;
    assert!(frames.iter().map(|(_, frame)| frame.len()).eq([4, 4_000_000, 8]));
    assert!(frames[0].0 - start < convert_ms(41) + DELAY);
}

#[test]
fn block_that_parity_cannot_restore_is_repaired_in_one_round_trip() {
    for frame_bytes in [100, 30_000] {
        let mut simulation = open_validator_paths(1.0);
        simulation.send_frame(0, &vec![1; frame_bytes], false);
        simulation.run_for(convert_ms(1));
        simulation.conditions.loss = 0.0;
        simulation.send_frame(0, b"next", false);
        simulation.run_for(3 * DELAY + convert_ms(1));
        assert_eq!((simulation.ends[1].frames.len(), simulation.ends[0].stream_item_count), (2, 0));
    }
}

#[test]
fn lost_last_block_is_repaired_after_a_probe() {
    for (frame_bytes, max_delay) in [(100, convert_ms(500)), (50_000, convert_ms(200))] {
        let mut simulation = open_validator_paths(1.0);
        simulation.send_frame(0, &vec![1; frame_bytes], false);
        simulation.run_for(convert_ms(1));
        simulation.conditions.loss = 0.0;
        simulation.run_for(max_delay);
        assert_eq!((simulation.ends[1].frames.len(), simulation.ends[0].stream_item_count), (1, 0));
    }
}

#[test]
fn window_yields_to_a_bottleneck_with_a_short_or_an_unbounded_queue() {
    for max_queue_delay in [convert_ms(20), Duration::MAX] {
        let mut simulation = open_validator_paths(0.005);
        simulation.conditions.bottleneck = (2e6, max_queue_delay);
        simulation.send_frame(0, &vec![1; 30_000_000], false);
        simulation.run_for(Duration::from_secs(5));
        let end = &mut simulation.ends[0];
        (end.sent_packet_count, end.overflow_count, end.max_queue_delay) = (0, 0, Duration::ZERO);
        simulation.run_for(Duration::from_secs(10));
        let end = &simulation.ends[0];
        let delivered_bytes = (end.sent_packet_count - end.overflow_count) * 1400;
        assert!(end.overflow_count < end.sent_packet_count / 16, "{} overflows", end.overflow_count);
        assert!(end.max_queue_delay < convert_ms(200), "{:?}", end.max_queue_delay);
        assert!(delivered_bytes > 14_000_000 && end.stream_item_count == 0, "{delivered_bytes} bytes");

        simulation.conditions.bottleneck.0 = 125e6;
        simulation.run_for(Duration::from_secs(10));
        simulation.send_frame(0, b"next", false);
        simulation.run_for(DELAY);
        assert!(simulation.ends[0].route.path.congestion.window_bytes >= INITIAL_WINDOW_BYTES);
    }
}

#[test]
fn packets_that_a_full_queue_drops_cause_no_parity() {
    let mut simulation = open_validator_paths(0.0);
    simulation.conditions.bottleneck = (1e6, convert_ms(150));
    simulation.send_frame(0, &vec![1; 5_000_000], false);
    simulation.run_for(Duration::from_secs(1));
    let end = &simulation.ends[0];
    assert!(end.overflow_count > 100);
    assert!(matches!(end.route.path.congestion.choose_protection(), Protection::None));
}

#[test]
fn one_directional_path_costs_few_reports_and_an_idle_one_nothing() {
    let mut simulation = open_validator_paths(0.0);
    simulation.measure_delays(110, convert_ms(59), 170);
    simulation.run_for(Duration::from_secs(1));
    let packet_counts = simulation.ends.each_ref().map(|end| end.sent_packet_count);
    assert!(packet_counts[0] == 2 * 170 && packet_counts[1] <= 170 / 4, "{packet_counts:?}");
    assert!(simulation.ends.iter().all(|end| end.route.get_deadline().is_none()));
    simulation.run_for(Duration::from_hours(30));
    assert!(simulation.measure_delays(110, convert_ms(59), 1)[0] < DELAY + convert_ms(1));
    assert_eq!(simulation.ends[0].stream_item_count, 0);
}

#[test]
fn parity_stops_on_a_lossless_path_and_resumes_with_a_loss() {
    let mut simulation = open_validator_paths(0.0);
    for (loss, expected_count) in [(0.0, 1), (0.005, 2), (0.03, 3)] {
        simulation.conditions.loss = loss;
        simulation.measure_delays(10_000, convert_ms(10), 500);
        simulation.send_frame(0, b"vote", false);
        assert_eq!(simulation.take_packets(0).len(), expected_count);
        simulation.run_for(Duration::from_secs(1));
        simulation.ends[1].frames.clear();
    }
}

#[test]
fn frames_take_tcp_within_a_second_of_an_outage_and_udp_about_a_second_after_it() {
    let mut simulation = open_validator_paths(1.0);
    let delays = simulation.measure_delays(200, convert_ms(50), 440);
    assert!(delays[439] < convert_ms(800) && get_percentile(&delays, 95) == DELAY, "{:?}", delays[439]);
    simulation.conditions.loss = 0.0;
    simulation.measure_delays(200, convert_ms(50), 22);
    assert!(simulation.is_open(0));
}

#[test]
fn frames_take_tcp_while_only_udp_is_lossy() {
    for (seed, loss) in (0..8).zip([0.3, 0.5].into_iter().cycle()) {
        let mut simulation = Simulation::open(seed, DELAY, false);
        let is_udp_used = |simulation: &mut Simulation| {
            let packet_count = simulation.ends[0].sent_packet_count;
            simulation.measure_delays(3000, convert_ms(20), 200);
            simulation.ends[0].sent_packet_count > packet_count + 200
        };
        simulation.conditions.loss = loss;
        simulation.measure_delays(3000, convert_ms(20), 250);
        let delays = simulation.measure_delays(3000, convert_ms(20), 5000);
        assert_eq!(delays[4999], DELAY, "seed {seed}");
        assert!(!is_udp_used(&mut simulation), "seed {seed}");

        simulation.conditions.stream_loss = loss;
        assert!(is_udp_used(&mut simulation), "seed {seed}: TCP is as lossy");

        simulation.conditions.stream_loss = 0.0;
        simulation.measure_delays(3000, convert_ms(20), 250);
        assert!(!is_udp_used(&mut simulation), "seed {seed}: TCP is clean again");

        simulation.conditions.loss = 0.0;
        simulation.measure_delays(3000, convert_ms(20), 1600);
        simulation.ends[0].stream_item_count = 0;
        assert!(is_udp_used(&mut simulation) && simulation.ends[0].stream_item_count == 0, "seed {seed}");
    }
}

/// Sends `frame_count` numbered frames from end 0, and appends them to `sent`.
fn send_numbered_frames(simulation: &mut Simulation, sent: &mut Vec<Vec<u8>>, frame_count: usize) {
    for _ in 0..frame_count {
        let repetition_count = if sent.len().is_multiple_of(100) { 5000 } else { 300 };
        simulation.send_frame(0, sent.push_mut(sent.len().to_le_bytes().repeat(repetition_count)), false);
        simulation.run_for(convert_ms(20));
    }
}

#[test]
fn frames_return_to_udp_once_and_in_order_when_the_selected_tcp_connection_stalls() {
    for (seed, later_loss) in (0..16).zip([0.0, 0.3].into_iter().cycle()) {
        let (mut simulation, mut sent) = (Simulation::open(seed, DELAY, false), Vec::new());
        for _ in 0..2 {
            simulation.conditions.loss = 0.3;
            send_numbered_frames(&mut simulation, &mut sent, 500);
            let path = &simulation.ends[0].route.path;
            assert!(path.selector.is_stream_selected(), "seed {seed}");
            assert!(path.sender.count_segment_bytes() < 50_000, "seed {seed}: delivered segments are kept");

            (simulation.conditions.loss, simulation.conditions.is_stream_down) = (later_loss, true);
            send_numbered_frames(&mut simulation, &mut sent, 50);
            let expected_count = sent.len();
            send_numbered_frames(&mut simulation, &mut sent, 200);
            let delivered_count = simulation.ends[1].frames.len();
            assert!(delivered_count >= expected_count, "seed {seed}: {delivered_count} of {expected_count}");
            simulation.conditions.is_stream_down = false;
        }
        simulation.run_for(Duration::from_secs(60));
        assert!(simulation.ends[1].frames.iter().map(|(_, frame)| frame).eq(&sent), "seed {seed}");
    }
}

#[test]
fn path_closes_when_the_mtu_shrinks_although_small_blocks_arrive() {
    let mut simulation = open_validator_paths(0.0);
    simulation.conditions.max_packet_bytes = 1300;
    simulation.send_frame(0, &[1; 2700], false);
    simulation.run_for(convert_ms(10));
    (0..100).for_each(|_| {
        simulation.send_frame(0, b"small", false);
        simulation.run_for(convert_ms(10));
    });
    simulation.run_for(DELAY);
    assert!(!simulation.is_open(0) && simulation.ends[1].frames.len() == 101);
}

#[test]
fn path_stays_open_under_a_long_delay() {
    let mut simulation = Simulation::open(1, Duration::from_secs(30), false);
    let delays = simulation.measure_delays(2000, Duration::from_secs(5), 100);
    assert!(delays[99] < Duration::from_secs(31) && simulation.ends[0].stream_item_count == 0);
}

#[test]
fn late_answer_selects_the_address_of_its_probe() {
    let mut simulation = Simulation::open(1, Duration::from_secs(2), false);
    let route = &mut simulation.ends[0].route;
    route.destinations = [1, 7000, 2, 3].map(|port| (route.session_address.ip(), port).into()).into();
    route.path.prober.record_failure(simulation.now);
    simulation.run_for(Duration::from_secs(5));
    simulation.measure_delays(100, Duration::from_secs(1), 10);
    assert_eq!(simulation.ends[0].stream_item_count, 0);
}

#[test]
fn validator_follows_the_new_port_of_a_client_and_avoids_an_expired_one() {
    let mut simulation = Simulation::open(1, DELAY, true);
    simulation.run_for(Duration::from_secs(30));
    simulation.ends[1].address.set_port(7001);
    assert_eq!(simulation.measure_delays(200, DELAY, 1), [DELAY]);
    simulation.send_frame(1, &[1; 300], false);
    simulation.run_for(4 * DELAY);
    assert!(simulation.is_open(0) && simulation.ends[0].frames.len() == 1);
    assert_eq!(simulation.ends.each_ref().map(|end| end.misdirected_bytes), [0, 0]);
}

#[test]
fn client_cannot_direct_replies_to_an_address_where_it_does_not_answer() {
    for (host, max_amplification) in [(2, 3), (3, 0)] {
        let mut simulation = Simulation::open(1, DELAY, true);
        let (forged_source, mut received_bytes) = (([192, 0, 2, host], 53).into(), 0);
        for _ in 0..8 {
            simulation.send_frame(1, b"read", false);
            for (_, mut packet) in simulation.take_packets(1) {
                received_bytes += packet.len();
                simulation.ends[0].route.receive_packet(forged_source, &mut packet, simulation.now);
            }
            simulation.send_frame(0, &[1; 100_000], false);
            simulation.run_for(DELAY);
        }
        assert!(simulation.ends[0].misdirected_bytes <= max_amplification * received_bytes);
        simulation.run_for(DELAY * 4);
        assert_eq!(simulation.ends[1].frames.len(), 8);
    }
}

#[test]
fn frame_and_datagram_format_is_pinned() {
    let (mut simulation, mut frames) = (open_validator_paths(0.0), Vec::new());
    for (frame, is_urgent) in [(&b"vote"[..], true), (&[7; 1400], false)] {
        crate::framing::append_frame(&mut frames, frame);
        simulation.send_frame(0, frame, is_urgent);
    }
    let mut lines = vec![format!("frames {}", hex::encode(&frames))];
    lines.extend(
        simulation.take_packets(0).iter().map(|(_, packet)| format!("packet {}", hex::encode(packet))),
    );
    let missing_blocks = vec![MissingBlock { sequence: 4, received_bits: 5 }];
    let status =
        Body::Status(Status { challenge: Some(1), response: Some(2), end_sequence: 3, missing_blocks });
    lines.push(format!("status {}", hex::encode(encode(&status))));
    let offer = StreamMessage::Offer(Offer { path_id: [1; 8], window_bytes: 2, burst_bytes: 3 });
    for message in [offer, StreamMessage::Segment { offset: 1, next_sequence: 2, bytes: vec![3] }] {
        lines.push(format!("message {}", hex::encode(encode(&message))));
    }
    mojave_fixtures::assert_fixture("frames-and-datagrams", lines);
}
