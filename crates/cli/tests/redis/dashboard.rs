//! Every query of the Grafana dashboard finds figures in a Prometheus that scrapes a real cluster.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use hotshard_cluster::{PortRange, http_get};
use redis::Commands;
use serde_json::{Value, json};

use crate::process::Process;
use crate::rig::Rig;

#[test]
#[ignore = "needs prometheus"]
fn every_query_has_figures() {
    let rig = Rig::with(|spec, _| spec.ledger = vec!["key:".into()]);
    let targets =
        Vec::from_iter(rig.cluster.manifest().processes.iter().filter_map(|it| it.metrics));
    let job = json!({"job_name": "hotshard", "scrape_interval": "500ms", "static_configs": [{"targets": targets}]});
    fs::write(
        rig.folder.path().join("prometheus.yml"),
        json!({"scrape_configs": [job]}).to_string(),
    )
    .unwrap();
    let ports = PortRange::reserve(1).unwrap();
    let address = (Ipv4Addr::LOCALHOST, ports.first()).into();
    let flags = format!(
        "--config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address={address}"
    );
    let _prometheus = Process::start(&rig, Command::new("prometheus").args(flags.split(' ')));
    let figures = |query: &str| {
        let query = query.replace("$job", "hotshard").replace("$__rate_interval", "5s");
        let encoded = String::from_iter(query.bytes().map(|byte| format!("%{byte:02x}")));
        let (_, page) = http_get(address, &format!("/api/v1/query?query={encoded}")).ok()?;
        let answer: Value = serde_json::from_str(&page).ok()?;
        assert_ne!(answer["errorType"], "bad_data", "{query}: {answer}");
        let series = answer["data"]["result"].as_array()?.iter();
        series.map(|it| it["value"][1].as_str()?.parse().ok()).collect::<Option<Vec<f64>>>()
    };

    let dashboard: Value =
        include_str!("../../../../packaging/grafana/hotshard.json").parse().unwrap();
    let targets = dashboard["panels"]
        .as_array()
        .unwrap()
        .iter()
        .flat_map(|it| it["targets"].as_array())
        .flatten();
    let mut queries = Vec::from_iter(targets.map(|it| it["expr"].as_str().unwrap()));
    assert!(queries.len() > 30);
    let mut redis = rig.redis(0);
    let pairs = Vec::from_iter((0..1000).map(|nth| (format!("key:{nth}"), nth)));
    rig.until(|| {
        redis::pipe().mset(&pairs).exec(&mut redis).unwrap();
        assert_eq!(redis.get("key:7"), Ok(7));
        queries.retain(|query| {
            figures(query).is_none_or(|all| all.is_empty() || !all.iter().all(|it| it.is_finite()))
        });
        eprintln!("{} are left: {:?}", queries.len(), queries.first());
        queries.is_empty() && figures("hotshard_cluster_keys") == Some(vec![1000.0])
    });
}
