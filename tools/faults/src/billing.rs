//! Clients that spend from budgets which a ledger follows, and that repeat each spend until it is answered.
//!
//! After the scenario's faults, the ledger's feed must equal their record. Then they spend again until the
//! power is cut, and what `restore` brings back is compared with that record too.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hotshard_cluster::Role;
use redis::{Connection, FromRedisValue, Pipeline};
use serde::Deserialize;

use crate::clients::Site;
use crate::figures::Figures;
use crate::stage::Stage;

pub const PREFIX: &str = "billed:";
const BUDGETS: usize = 40;
const FUNDS: i64 = 1 << 40;
const CLIENTS: usize = 16;
const DEPTH: usize = 4;
/// Less than the time for which ids are remembered.
const PATIENCE: Duration = Duration::from_secs(45);
const BEFORE_THE_CUT: Duration = Duration::from_millis(2500);

#[derive(Clone, Debug, PartialEq, Deserialize)]
struct Spend {
    key: String,
    id: String,
    amount: i64,
    /// The balance after it.
    value: i64,
}

/// Each spend, with when it was acknowledged if it was.
type Record = Vec<(Spend, Option<Instant>)>;

#[derive(Default)]
struct Orders {
    stop: AtomicBool,
    give_up: AtomicBool,
}

pub struct Billing {
    site: Arc<Site>,
    orders: Arc<Orders>,
    clients: Vec<JoinHandle<Result<Record>>>,
}

struct Client {
    site: Arc<Site>,
    orders: Arc<Orders>,
    node: usize,
    connection: Option<Connection>,
}

impl Client {
    /// Repeats the commands, on one node after another, until all are answered.
    fn ask<T: FromRedisValue>(&mut self, commands: &Pipeline) -> Result<T> {
        let start = Instant::now();
        loop {
            match self.ask_once(commands) {
                Err(_) if start.elapsed() < PATIENCE && !self.orders.give_up.load(Relaxed) => {
                    self.node += 1;
                    thread::sleep(Duration::from_millis(20));
                }
                result => return result,
            }
        }
    }

    fn ask_once<T: FromRedisValue>(&mut self, commands: &Pipeline) -> Result<T> {
        let mut connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        let answer = commands.query(&mut connection)?;
        self.connection = Some(connection);
        Ok(answer)
    }

    fn connect(&self) -> Result<Connection> {
        let (nodes, timeout) = (&self.site.nodes, Duration::from_secs(3));
        let login = self.site.password().map(|it| format!(":{it}@")).unwrap_or_default();
        let client =
            redis::Client::open(format!("redis://{login}{}", nodes[self.node % nodes.len()]))?;
        let connection = client.get_connection_with_timeout(timeout)?;
        connection.set_read_timeout(Some(timeout))?;
        Ok(connection)
    }

    /// The balance after each spend.
    fn spend<'a>(&mut self, spends: impl Iterator<Item = &'a Spend>) -> Result<Vec<i64>> {
        let mut commands = redis::pipe();
        spends.for_each(|it| _ = commands.cmd("HS.SPEND").arg(&it.key).arg(it.amount).arg(&it.id));
        let answers: Vec<(bool, i64)> = self.ask(&commands)?;
        ensure!(answers.iter().all(|(took, _)| *took), "a spend was refused");
        Ok(answers.into_iter().map(|(_, left)| left).collect())
    }

    fn balances(&mut self) -> Result<BTreeMap<String, i64>> {
        let (values,): (Vec<i64>,) = self.ask(redis::pipe().mget(Vec::from_iter(budgets())))?;
        Ok(budgets().zip(values).collect())
    }

    fn keep_spending(mut self) -> Result<Record> {
        let mut record = Record::new();
        while !self.orders.stop.load(Relaxed) {
            let spends: [_; DEPTH] = std::array::from_fn(|_| Spend {
                // Half go to two budgets, whose spends are then combined.
                key: format!(
                    "{PREFIX}{}",
                    fastrand::usize(..if fastrand::bool() { 2 } else { BUDGETS })
                ),
                id: format!("auction-{:x}", fastrand::u128(..)),
                amount: fastrand::i64(1..1000),
                value: 0,
            });
            match self.spend(spends.iter()) {
                Ok(left) => record.extend(
                    spends
                        .into_iter()
                        .zip(left)
                        .map(|(spend, value)| (Spend { value, ..spend }, Some(Instant::now()))),
                ),
                Err(_) if self.orders.give_up.load(Relaxed) => {
                    record.extend(spends.map(|it| (it, None)))
                }
                Err(error) => return Err(error),
            }
            thread::sleep(Duration::from_millis(2));
        }
        Ok(record)
    }
}

fn budgets() -> impl Iterator<Item = String> {
    (0..BUDGETS).map(|nth| format!("{PREFIX}{nth}"))
}

impl Billing {
    pub fn start(site: &Arc<Site>) -> Result<Self> {
        let mut billing = Self { site: site.clone(), orders: Arc::default(), clients: Vec::new() };
        let funds = Vec::from_iter(budgets().map(|key| (key, FUNDS)));
        billing.client(0).ask::<()>(redis::pipe().mset(&funds))?;
        billing.start_clients();
        Ok(billing)
    }

    fn client(&self, node: usize) -> Client {
        Client { site: self.site.clone(), orders: self.orders.clone(), node, connection: None }
    }

    fn start_clients(&mut self) {
        let clients = (0..CLIENTS).map(|nth| self.client(nth));
        self.clients = clients.map(|client| thread::spawn(|| client.keep_spending())).collect();
    }

    fn stop_clients(&mut self, gives_up: bool) -> Result<Record> {
        let orders = std::mem::take(&mut self.orders);
        orders.stop.store(true, Relaxed);
        orders.give_up.store(gives_up, Relaxed);
        let records = self.clients.drain(..).map(|client| client.join().expect("no client panics"));
        Ok(records.collect::<Result<Vec<_>>>()?.concat())
    }

    pub fn audit(mut self, stage: &mut Stage, figures: &mut Figures) -> Result<()> {
        let record = self.stop_clients(false)?;
        let mut feed =
            Feed { balances: budgets().map(|key| (key, FUNDS)).collect(), spends: BTreeMap::new() };
        let start = Instant::now();
        while feed.spends.len() < record.len() && start.elapsed() < PATIENCE {
            feed.read_on(stage)?;
        }
        let missing = feed.compare(&record)?;
        ensure!(
            missing.is_empty(),
            "the feed lacks {} spends, such as {:?}",
            missing.len(),
            missing[0]
        );
        ensure!(feed.balances == self.client(0).balances()?, "the feed ends at other balances");
        figures.add("ledger.spends", record.len() as f64);
        self.cut_power(stage, feed, figures).context("after the power cut")
    }

    fn cut_power(
        &mut self,
        stage: &mut Stage,
        mut feed: Feed,
        figures: &mut Figures,
    ) -> Result<()> {
        self.start_clients();
        thread::sleep(BEFORE_THE_CUT);
        let cut = Instant::now();
        stage.cut_power()?;
        let record = self.stop_clients(true)?;
        feed.read_on(stage)?;
        let kept = feed.spends.clone();
        let lost = feed.compare(&record)?;
        let oldest = lost.iter().filter_map(|(_, acknowledged)| *acknowledged).min().unwrap_or(cut);
        figures.add("ledger.lost_ms", (cut - oldest).as_millis() as f64);
        figures.add("ledger.restored_spends", kept.len() as f64);

        stage.mend()?;
        let start = Instant::now();
        while let Err(error) = run(stage.cluster.admin_command("accept-loss")) {
            ensure!(start.elapsed() < PATIENCE, error);
        }
        stage.settle(false)?;
        run([stage.cluster.admin_command("restore"), vec![folder(stage)?]].concat())?;
        let (restored, mut client) = (Instant::now(), self.client(0));
        ensure!(client.balances()? == feed.balances, "the restored balances are not the feed's");
        for (nth, some) in record.chunks(200).enumerate() {
            let balances = client.spend(some.iter().map(|(spend, _)| spend))?;
            if nth == 0 {
                figures.add("ledger.resumed_ms", restored.elapsed().as_millis() as f64);
            }
            for ((spend, _), left) in some.iter().zip(balances) {
                ensure!(
                    kept.get(&spend.id).is_none_or(|it| it.value == left),
                    "a repeat of {spend:?} gave {left}"
                );
            }
        }
        for (spend, _) in lost {
            feed.balances.entry(spend.key).and_modify(|balance| *balance -= spend.amount);
        }
        ensure!(
            client.balances()? == feed.balances,
            "after a repeat of each, not all spends are charged once"
        );
        Ok(())
    }
}

impl Drop for Billing {
    fn drop(&mut self) {
        let _ = self.stop_clients(true);
    }
}

/// What `tail` has given.
struct Feed {
    balances: BTreeMap<String, i64>,
    /// By id, those that have not been compared.
    spends: BTreeMap<String, Spend>,
}

impl Feed {
    /// Each balance must follow from the one before, so no spend can be missing, repeated or out of order.
    fn read_on(&mut self, stage: &Stage) -> Result<()> {
        let (program, data) = (stage.cluster.admin_command("tail").remove(0), folder(stage)?);
        for text in
            run(vec![program, "tail".into(), format!("--cursor={data}.cursor"), data])?.lines()
        {
            let line: serde_json::Value = text.parse()?;
            match line["op"].as_str() {
                Some("set") => continue,
                Some("spend") => {}
                _ => bail!("the feed has {text}"),
            }
            let spend = Spend::deserialize(line)?;
            let before = self.balances.insert(spend.key.clone(), spend.value);
            ensure!(
                before == Some(spend.value + spend.amount),
                "the feed has {text} after {before:?}"
            );
            ensure!(
                self.spends.insert(spend.id.clone(), spend).is_none(),
                "the feed repeats {text}"
            );
        }
        Ok(())
    }

    /// Returns the part of the record that the feed lacks.
    fn compare(&mut self, record: &Record) -> Result<Record> {
        let mut missing = Record::new();
        for (spend, acknowledged) in record {
            let Some(fed) = self.spends.remove(&spend.id) else {
                missing.push((spend.clone(), *acknowledged));
                continue;
            };
            ensure!(acknowledged.is_none() || fed == *spend, "the feed has {fed:?} for {spend:?}");
        }
        ensure!(self.spends.is_empty(), "no client sent {:?}", self.spends.first_key_value());
        Ok(missing)
    }
}

fn folder(stage: &Stage) -> Result<String> {
    let data = stage.cluster.process(Role::Ledger, 0).data.as_ref();
    Ok(data.context("the ledger has no folder")?.display().to_string())
}

fn run(words: Vec<String>) -> Result<String> {
    let output = Command::new(&words[0]).args(&words[1..]).output()?;
    ensure!(output.status.success(), "`{}`: {}", words[1], String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
