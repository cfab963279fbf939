//! Carries out a scenario's steps, and notes when each thing happened.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use hotshard_cluster::Role;

use crate::clients::{self, Clients, Kind, Log, Mix, Recorder, Site};
use crate::figures::{Figures, Impairment, Timeline};
use crate::scenario::{Step, Targets};
use crate::stage::{Footprints, Harm, Id, Stage, credentials, ledger_lag_ms, name};

/// Hellos, pings and renewals are shorter.
const SHORT_PACKET: u16 = 576;
const TICK: Duration = Duration::from_millis(100);

pub struct Script {
    pub stage: Stage,
    pub site: Arc<Site>,
    pub log: Log,
    pub timeline: Timeline,
    pub figures: Figures,
    pub footprints: Footprints,
    rng: Rng,
    /// An idle connection to each paused node. Reads wait on it when the node wakes, before it can
    /// have heard that it has lost its shards and copies.
    ambushes: Vec<(Id, Recorder, Mix)>,
    filled: Vec<String>,
}

impl Script {
    pub fn new(stage: Stage, site: Arc<Site>, seed: u64) -> Self {
        let (log, timeline, figures, footprints, ambushes, filled) = Default::default();
        let rng = Rng::with_seed(seed);
        Self { stage, site, log, timeline, figures, footprints, rng, ambushes, filled }
    }

    pub fn run(&mut self, steps: &[Step]) -> Result<()> {
        steps.iter().try_for_each(|step| self.step(step))
    }

    fn step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Wait(ms) => self.wait(*ms),
            Step::WaitBetween(least, most) => {
                let ms = self.rng.u64(*least.min(most)..=*least.max(most));
                self.wait(ms)
            }
            Step::Measure { name, ms } => {
                let from = self.site.now();
                self.timeline.windows.push((name.clone(), from..from + ms * 1_000_000));
                self.wait(*ms)?;
                if let Some(lag) = ledger_lag_ms(&self.stage.cluster) {
                    self.figures.raise(&format!("{name}.ledger_lag_ms"), lag);
                }
                Ok(())
            }
            Step::Kill(targets) => self.harm(targets, Harm::Killed),
            Step::Pause(targets) => self.harm(targets, Harm::Paused),
            Step::Resume(targets) => {
                let ids = self.stage.pick(targets, &[], &mut self.rng)?;
                self.note(format!("resumed {}", names(&ids)));
                ids.into_iter().try_for_each(|id| self.stage.resume(id))
            }
            Step::Terminate(targets) => self.harm(targets, Harm::Terminated),
            Step::Mute(near, far)
            | Step::Deafen(near, far)
            | Step::Cut(near, far)
            | Step::Narrow(near, far) => self.cut(step, near, far),
            Step::Slow { on, ms } => {
                let ids = self.stage.pick(on, &[], &mut self.rng)?;
                let what = format!("slowed {} by {ms} ms", names(&ids));
                self.fault(what, &ids, false, |stage| stage.slow(&ids, Duration::from_millis(*ms)))
            }
            Step::Throttle { on, mbit, queue_ms } => {
                let ids = self.stage.pick(on, &[], &mut self.rng)?;
                self.note(format!("throttled {} to {mbit} Mbit/s", names(&ids)));
                let (rate, queue) = (f64::from(mbit.get()) * 1e6, Duration::from_millis(*queue_ms));
                self.stage.throttle(&ids, rate, queue)
            }
            Step::Noise(noise) => {
                self.note("made the network noisy".to_owned());
                self.stage.make_noise(noise)
            }
            Step::Crowd { on, cores } => {
                let ids = self.stage.pick(on, &[], &mut self.rng)?;
                self.note(format!("crowded {} on {cores} cores", names(&ids)));
                self.stage.crowd(&ids, *cores)
            }
            Step::Starve(targets) => {
                let ids = self.stage.pick(targets, &[], &mut self.rng)?;
                self.fault(format!("starved {}", names(&ids)), &ids, true, |stage| {
                    stage.starve(&ids)
                })
            }
            Step::Expect(targets) => {
                let ids = self.stage.pick(targets, &[], &mut self.rng)?;
                self.end_impairments(|node| ids.contains(&(Role::Node, node)));
                Ok(())
            }
            Step::Spoil { on, lose_percent, repeat_percent } => {
                let ids = self.stage.pick(on, &[], &mut self.rng)?;
                self.note(format!("spoilt the packets between {}", names(&ids)));
                self.stage.spoil(&ids, *lose_percent, *repeat_percent)
            }
            Step::SaveDisk(targets) => self.on_disks(targets, "saved", Stage::save_disk),
            Step::RestoreDisk(targets) => self.on_disks(targets, "restored", Stage::restore_disk),
            Step::WipeDisk(targets) => self.on_disks(targets, "wiped", Stage::wipe_disk),
            Step::Roll { on, to } => on.iter().try_for_each(|word| {
                let id = self.terminate(word)?;
                self.stage.install(id, *to)?;
                self.run(&[Step::Mend, Step::Settle, Step::Wait(300)])
            }),
            Step::Finalize | Step::FailToFinalize => {
                self.note("asked to finalize".to_owned());
                self.stage.finalize(matches!(step, Step::Finalize))
            }
            Step::FailToRollBack(on) => on.iter().try_for_each(|word| {
                let id = self.terminate(word)?;
                self.stage.be_refused(id)?;
                self.run(&[Step::Mend, Step::Settle])
            }),
            Step::Rotate => {
                self.note("changing the credentials".to_owned());
                let (cluster, password) = (&mut self.stage.cluster, self.site.password());
                let move_clients = |new: &str| self.site.set_password(new);
                credentials::rotate(cluster, &password.unwrap_or_default(), move_clients)
            }
            Step::Mend => self.mend(),
            Step::Settle => self.settle(),
            Step::Burst { kind, group, ms } => {
                self.note(format!("burst of {kind:?}"));
                let clients = Clients::start_groups(&self.site, [(*kind, *group)]);
                let waited = self.wait(*ms);
                self.log.merge(clients.stop());
                waited
            }
            Step::Fill => self.fill(),
            Step::Unfill => self.unfill(),
            Step::Repeat { times, steps } => (0..*times).try_for_each(|_| self.run(steps)),
            Step::Draw { seconds, from } => {
                let end = Instant::now() + Duration::from_secs(*seconds);
                while let Some(steps) = self.rng.choice(from).filter(|_| Instant::now() < end) {
                    self.run(steps)?;
                }
                Ok(())
            }
        }
    }

    fn note(&mut self, what: String) {
        self.timeline.events.push((self.site.now(), what));
    }

    fn wait(&mut self, ms: u64) -> Result<()> {
        let end = Instant::now() + Duration::from_millis(ms);
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            thread::sleep(left.min(TICK));
            self.stage.check_alive()?;
            self.footprints.sample(self.stage.running());
        }
        Ok(())
    }

    fn harm(&mut self, targets: &Targets, harm: Harm) -> Result<()> {
        let victims = self.stage.pick(targets, &[], &mut self.rng)?;
        self.ambushes.retain(|(id, ..)| harm != Harm::Killed || !victims.contains(id));
        for &id in victims.iter().filter(|id| id.0 == Role::Node && harm == Harm::Paused) {
            let (mut recorder, mix) = self.site.client(id.1, Kind::Bulk);
            recorder.connect();
            self.ambushes.push((id, recorder, mix));
        }
        let what = format!("{harm:?} {}", names(&victims)).to_lowercase();
        self.fault(what, &victims, true, |stage| stage.harm(&victims, harm))
    }

    fn terminate(&mut self, word: &str) -> Result<Id> {
        let id = self.stage.pick(&[word.to_owned()], &[], &mut self.rng)?[0];
        self.harm(&vec![name(id)], Harm::Terminated).map(|()| id)
    }

    fn cut(&mut self, step: &Step, near: &Targets, far: &Targets) -> Result<()> {
        let near = self.stage.pick(near, &[], &mut self.rng)?;
        let (whole, far) = (*far == ["all"], self.stage.pick(far, &near, &mut self.rng)?);
        let (verb, outward, inward) = match step {
            Step::Mute(..) => ("muted", true, false),
            Step::Deafen(..) => ("deafened", false, true),
            Step::Narrow(..) => ("narrowed", true, true),
            _ => ("cut", true, true),
        };
        let longest = if matches!(step, Step::Narrow(..)) { SHORT_PACKET } else { 0 };
        let victims = match (&near[..], &far[..]) {
            _ if whole => near.clone(),
            ([(Role::Node, _)], [(Role::Node, _)]) => Vec::new(),
            // With several links cut, the cluster may evict a node on either side.
            _ => [&near[..], &far].concat(),
        };
        let far_names = if whole { "all".to_owned() } else { names(&far) };
        let what = format!("{verb} {} towards {far_names}", names(&near));
        self.fault(what, &victims, false, |stage| {
            if inward {
                stage.mute(&far, &near, longest)?;
            }
            if outward { stage.mute(&near, &far, longest) } else { Ok(()) }
        })
    }

    fn fault(
        &mut self,
        what: String,
        victims: &[Id],
        silent: bool,
        make: impl FnOnce(&mut Stage) -> Result<()>,
    ) -> Result<()> {
        self.note(what);
        let from = self.site.now();
        let nodes = victims.iter().filter(|id| id.0 == Role::Node);
        let impair = |id: &Id| Impairment { node: id.1, span: from..u64::MAX, silent };
        self.timeline.impairments.extend(nodes.map(impair));
        make(&mut self.stage)?;
        self.timeline.faults.push(from..self.site.now());
        Ok(())
    }

    fn on_disks(
        &mut self,
        on: &Targets,
        verb: &str,
        act: fn(&Stage, Id) -> Result<()>,
    ) -> Result<()> {
        let ids = self.stage.pick(on, &[], &mut self.rng)?;
        self.note(format!("{verb} the disk of {}", names(&ids)));
        ids.into_iter().try_for_each(|id| act(&self.stage, id))
    }

    fn mend(&mut self) -> Result<()> {
        self.note("mended".to_owned());
        if let Some((lost, dropped)) = self.stage.take_losses() {
            self.figures.raise("packets_lost", lost as f64);
            self.figures.raise("packets_dropped", dropped as f64);
        }
        for (id, mut recorder, mix) in std::mem::take(&mut self.ambushes) {
            let mut resumed = Ok(());
            recorder.send_then(&mix.busiest_keys(), || resumed = self.stage.resume(id));
            self.log.merge(recorder.finish());
            resumed?;
        }
        self.stage.mend()
    }

    fn settle(&mut self) -> Result<()> {
        let start = Instant::now();
        self.stage.settle(!self.filled.is_empty())?;
        self.figures.raise("settle_ms", start.elapsed().as_secs_f64() * 1e3);
        self.note("settled".to_owned());
        self.end_impairments(|_| true);
        Ok(())
    }

    fn end_impairments(&mut self, of_node: impl Fn(usize) -> bool) {
        for impairment in self.timeline.impairments.iter_mut().filter(|it| of_node(it.node)) {
            impairment.span.end = impairment.span.end.min(self.site.now());
        }
    }

    fn fill(&mut self) -> Result<()> {
        let (keys, bytes) = clients::fill(&self.site, &mut self.log)?;
        self.note(format!("full after {bytes} bytes"));
        self.filled.extend(keys);
        self.figures.lower("least_fill_mib", bytes as f64 / f64::from(1 << 20));
        Ok(())
    }

    fn unfill(&mut self) -> Result<()> {
        let waited = clients::unfill(&self.site, std::mem::take(&mut self.filled), &mut self.log)?;
        self.note("room again".to_owned());
        self.figures.raise("room_again_ms", waited.as_secs_f64() * 1e3);
        Ok(())
    }
}

fn names(ids: &[Id]) -> String {
    ids.iter().copied().map(name).collect::<Vec<_>>().join(", ")
}
