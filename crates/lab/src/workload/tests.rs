use super::*;

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
const HEAD: &str = "name = 'test'\nseed = 1\n\
    world = { witnesses = 4, citizens = 10, entities = 50, state_mb = 1 }\n\
    [[phase]]\nfor_s = 5\n";

fn refusal(tail: &str) -> String {
    format!("{:#}", format!("{HEAD}{tail}").parse::<Workload>().unwrap_err())
}

#[test]
fn every_shipped_workload_and_the_formats_own_example_can_be_read() {
    for entry in fs::read_dir(WORKLOADS).unwrap() {
        let text = fs::read_to_string(entry.unwrap().path()).unwrap();
        let example = text.split("```").nth(1).map(|block| block.trim_start_matches("toml"));
        example.unwrap_or(&text).parse::<Workload>().unwrap();
    }
}

#[test]
fn a_phase_keeps_the_keys_it_leaves_out_and_replaces_tables_whole() {
    let tail = "online = 7\nmix = { move = 3, say = 1 }\n[[phase]]\nfor_s = 0.5\nmix = { say = 2 }";
    let workload: Workload = format!("{HEAD}{tail}").parse().unwrap();
    let second = workload.phases[1];
    assert_eq!((second.online, second.crowd, second.measured), (7, 0, false));
    assert_eq!(second.mix, Mix { say: 2.0, ..Mix::default() });
    assert_eq!(workload.length_ms(), 5_500);
}

#[test]
fn a_real_link_is_not_capped_a_second_time() {
    let left = |cap: &str| {
        let workload: Workload = format!("{HEAD}[network]\n{cap} = 50").parse().unwrap();
        workload.network.without_distance().mbit_s()
    };
    assert_eq!((left("link_mbit_s"), left("witness_mbit_s")), (None, Some(50.0)));
}

#[test]
fn every_region_has_each_kind_of_line_in_its_share() {
    let network: Network = toml::from_str(
        "regions = [3, 1]\nround_trips_ms = [[0, 100], [100, 0]]
        lines = [{ percent = 80, round_trip_ms = 20 }, { percent = 20, round_trip_ms = 40 }]",
    )
    .unwrap();
    for (hop_ms, expected) in [(10, 600), (20, 150), (60, 200), (70, 50)] {
        let has_it = |&citizen: &u32| network.path_of_bot(citizen, 0).hop.as_millis() == hop_ms;
        assert!((0..1_000).filter(has_it).count().abs_diff(expected) <= 10, "{hop_ms} ms");
    }
}

#[test]
fn a_key_that_means_nothing_there_is_an_error_that_names_it() {
    assert!(refusal("onlin = 3").contains("onlin"));
    assert!(refusal("mix = { fly = 3 }").contains("fly"));
    assert!(refusal("churn_per_s = -1").contains("churn_per_s"));
    assert!(refusal("[network]\nlatency = 3").contains("latency"));
    let map =
        |keys: &str| refusal(&format!("[network]\nround_trips_ms = [[8, 90], [90, 8]]\n{keys}"));
    assert!(map("regions = [4]").contains("a row and a column"));
    assert!(map("regions = [3, 2]").contains("add up"));
    assert!(map("regions = [3, 1]\nround_trip_ms = 5").contains("not both"));
    assert!(refusal("[network]\nplayer_ms = 3").contains("needs `regions`"));
    assert!(refusal("[network]\ndeclared_mbit_s = 0").contains("declared_mbit_s"));
    let lines =
        |first: &str| refusal(&format!("[network]\nlines = [{{ {first} }}, {{ percent = 5 }}]"));
    assert!(lines("percent = 90").contains("add up to 95"));
    assert!(lines("round_trip_ms = 3").contains("line 1 needs a `percent`"));
    for key in ["round_trip_ms", "loss_percent", "mbit_s", "latency"] {
        assert!(lines(&format!("percent = 95, {key} = -1")).contains(key));
    }
    let fault = |keys: &str| refusal(&format!("[[fault]]\nat_s = 1\n{keys}"));
    assert!(fault("do = 'kill'\nwho = { all = true }\ndelay_ms = 3").contains("delay_ms"));
    assert!(fault("do = 'partition'\nsides = [2, 2]\nwho = { all = true }").contains("`who`"));
    assert!(fault("do = 'kill'\nwho = { ids = [4] }").contains("ids end at 3"));
    assert!(fault("do = 'kill'\nwho = { ids = [1], count = 1 }").contains("one of"));
    assert!(fault("do = 'slow'\nwho = { count = 1 }").contains("`delay_ms` is missing"));
}
