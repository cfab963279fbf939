//! Starts coordinators, each as this test program run again.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use hotshard_cluster::PortRange;
use hotshard_coordinator::admin::{Client, Overview};
use hotshard_coordinator::{ClusterConfig, Config, Health, Monitor, Phase};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

const VARIABLE: &str = "HOTSHARD_TEST_COORDINATOR";
pub const PATIENCE: Duration = Duration::from_secs(30);
/// Long enough for several elections, when a test has to see that there is none.
pub const A_WHILE: Duration = Duration::from_millis(1500);

/// A child that is forked while ports are being tried keeps them bound until it has started.
static FORKING: Mutex<()> = Mutex::new(());

#[derive(Clone, Serialize, Deserialize)]
pub struct Launch {
    pub id: u64,
    pub coordinators: Vec<String>,
    /// Where it listens, if a proxy has its address.
    pub behind: Option<String>,
    pub data: PathBuf,
    pub vouch: bool,
    pub cluster: ClusterConfig,
}

impl Launch {
    pub fn config(self) -> Config {
        let Self { id, coordinators, behind, data, vouch, cluster } = self;
        let listen = behind.as_ref().unwrap_or(&coordinators[id as usize]).parse().unwrap();
        Config {
            id,
            coordinators,
            listen,
            data,
            secret: None,
            admin_secret: None,
            vouch,
            rack: None,
            cluster,
        }
    }

    pub fn spawn(&self) -> Process {
        self.spawn_with(None)
    }

    /// With the directory that systemd would give it.
    pub fn spawn_with(&self, runtime_directory: Option<&Path>) -> Process {
        let log =
            fs::File::options().create(true).append(true).open(self.data.with_extension("log"));
        let _forking = FORKING.lock();
        let child = Command::new(env::current_exe().unwrap())
            .args(["--exact", "group::coordinator_process", "--ignored", "--nocapture"])
            .env(VARIABLE, serde_json::to_string(self).unwrap())
            .env("MIMALLOC_PURGE_DELAY", "-1")
            .envs(runtime_directory.map(|it| ("RUNTIME_DIRECTORY", it)))
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(log.unwrap())
            .spawn();
        Process(child.unwrap())
    }
}

#[test]
#[ignore = "the other tests run this as a coordinator"]
fn coordinator_process() {
    let Ok(launch) = env::var(VARIABLE) else { return };
    let filter = env::var("RUST_LOG").unwrap_or("info,openraft=off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(io::stderr)
        .init();
    thread::spawn(|| {
        io::copy(&mut io::stdin(), &mut io::sink()).ok();
        std::process::exit(1);
    });
    let config = serde_json::from_str::<Launch>(&launch).unwrap().config();
    crate::faults::FOLDER.set(config.data.clone()).unwrap();
    let terminated = async { signal(SignalKind::terminate()).unwrap().recv().await.unwrap() };
    hotshard_coordinator::run(config, Monitor::default(), terminated).unwrap();
}

/// Killed when it is dropped.
pub struct Process(Child);

impl Process {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        if signal == Signal::STOP {
            // Its other threads run on until the one that takes the signal gets a CPU.
            waitpid(Some(Pid::from_child(&self.0)), WaitOptions::UNTRACED).unwrap();
        }
    }

    pub fn exit(&mut self) -> ExitStatus {
        eventually("the process ends", || self.0.try_wait().unwrap())
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

pub struct Group {
    pub processes: Vec<Option<Process>>,
    pub addresses: Vec<String>,
    pub cluster: ClusterConfig,
    pub root: TempDir,
    ports: PortRange,
}

impl Group {
    /// Starts nothing yet.
    pub fn new(count: u16) -> Self {
        let ports = {
            let _no_fork = FORKING.lock();
            PortRange::reserve(20).unwrap()
        };
        Self {
            processes: (0..count).map(|_| None).collect(),
            addresses: (0..count).map(|id| format!("127.0.0.1:{}", ports.first() + id)).collect(),
            cluster: ClusterConfig { shards: 4, ..ClusterConfig::default() },
            root: TempDir::new().unwrap(),
            ports,
        }
    }

    pub fn serving(count: u16) -> Self {
        let mut group = Self::new(count);
        group.start_all();
        group
    }

    /// An address that belongs to this group and that no coordinator starts out with.
    pub fn spare_address(&self, number: u16) -> String {
        format!("127.0.0.1:{}", self.ports.first() + 8 + number)
    }

    pub fn folder(&self, id: usize) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    pub fn launch(&self, id: usize) -> Launch {
        let (coordinators, cluster) = (self.addresses.clone(), self.cluster.clone());
        Launch {
            id: id as u64,
            coordinators,
            behind: None,
            data: self.folder(id),
            vouch: false,
            cluster,
        }
    }

    pub fn start(&mut self, id: usize) {
        self.processes[id] = Some(self.launch(id).spawn());
    }

    /// Starts those that are not running, and waits until all serve.
    pub fn start_all(&mut self) {
        for id in 0..self.processes.len() {
            if self.processes[id].is_none() {
                self.start(id);
            }
        }
        self.all_serve();
    }

    pub fn kill(&mut self, id: usize) {
        self.processes[id] = None;
    }

    pub fn kill_all(&mut self) {
        self.processes.iter().flatten().for_each(|process| process.signal(Signal::KILL));
        self.processes.fill_with(|| None);
    }

    pub fn process(&mut self, id: usize) -> &mut Process {
        self.processes[id].as_mut().unwrap()
    }

    pub fn wipe(&self, id: usize) {
        fs::remove_dir_all(self.folder(id)).unwrap();
    }

    pub fn client(&self) -> Client {
        Client::new(self.addresses.clone(), None).with_timeout(PATIENCE)
    }

    /// What this coordinator alone says.
    pub fn view(&self, id: usize) -> Overview {
        let client = Client::new(vec![self.addresses[id].clone()], None);
        let client = client.with_timeout(Duration::from_millis(100));
        eventually("the coordinator answers", || client.status().ok())
    }

    pub fn health(&self, id: usize) -> Health {
        self.view(id).coordinators[id].health.unwrap()
    }

    pub fn leader(&self) -> usize {
        let status = || self.client().status().ok().map(|overview| overview.status);
        eventually("one leads", || status().filter(|it| it.leading)).coordinator as usize
    }

    /// The leader first, and then the others.
    pub fn roles(&self) -> [usize; 3] {
        let leader = self.leader();
        [leader, (leader + 1) % 3, (leader + 2) % 3]
    }

    pub fn all_serve(&self) {
        let serves = |id| self.health(id).phase == Phase::Serving;
        eventually("all serve", || (0..self.addresses.len()).all(serves).then_some(()));
        eventually("the leader knows that all serve", || {
            let overview = self.client().status().ok().filter(|it| it.status.leading)?;
            let mut phases = overview.coordinators.iter().map(|it| it.health.map(|it| it.phase));
            phases.all(|phase| phase == Some(Phase::Serving)).then_some(())
        });
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        if !thread::panicking() {
            return;
        }
        eprintln!("{:?}", self.client().with_timeout(A_WHILE).status());
        for id in 0..self.processes.len() {
            let log = fs::read_to_string(self.folder(id).with_extension("log"));
            eprintln!("coordinator {id}:\n{}", log.unwrap_or_default());
        }
    }
}

#[track_caller]
pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    while Instant::now() < deadline {
        if let Some(found) = look() {
            return found;
        }
        thread::sleep(Duration::from_millis(5));
    }
    panic!("never saw that {what}");
}

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}
