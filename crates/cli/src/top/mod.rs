//! `hotshard top`: the cluster's status, drawn anew twice a second.

mod history;
mod screen;

use std::io::{self, IsTerminal};
use std::mem::ManuallyDrop;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use hotshard_control::Status;
use hotshard_coordinator::admin::{self, Client};
use ratatui::DefaultTerminal;
use ratatui::buffer::Buffer;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::Rect;
use ratatui::widgets::Widget;

use self::history::History;
use self::screen::Screen;
use crate::admin::Access;
pub use crate::admin::status::Args;
use crate::output::say;
use crate::signals::Stop;

const INTERVAL: Duration = Duration::from_millis(500);
const KEY_POLL: Duration = Duration::from_millis(50);

type Reading = (Instant, Result<Status, admin::Error>);

pub fn run(args: Args) -> Result<()> {
    if args.output.json {
        return crate::admin::status::run(args);
    }
    let access = args.target.access()?;
    let client = access.client();
    let mut history = History::new(Instant::now(), client.status()?.status);
    let readings = keep_reading(client);
    if !io::stdout().is_terminal() {
        let (at, status) = readings.recv()?;
        history.record(at, Ok(status?));
        return say(as_text(Screen { history: &history, access: &access }));
    }
    let stop = Stop::on_signal()?;
    // Dropping it would panic if the terminal has closed.
    let mut terminal = ManuallyDrop::new(ratatui::try_init()?);
    let watched = watch(&mut terminal, history, &access, &readings, &stop);
    _ = (ratatui::try_restore(), terminal.show_cursor());
    watched
}

/// On its own thread, because the wait for an event never ends once the terminal has closed.
fn keep_listening() -> Receiver<io::Result<Event>> {
    let (sender, events) = mpsc::sync_channel(1);
    let next = || event::poll(KEY_POLL)?.then(event::read).transpose();
    thread::spawn(move || while next().transpose().is_none_or(|it| sender.send(it).is_ok()) {});
    events
}

/// On its own thread, so that keys are heard while the coordinators are silent.
fn keep_reading(client: Client) -> Receiver<Reading> {
    let (sender, readings) = mpsc::sync_channel(1);
    let read = move || {
        thread::sleep(INTERVAL);
        let status = client.status().map(|overview| overview.status);
        sender.send((Instant::now(), status)).is_ok()
    };
    thread::spawn(move || while read() {});
    readings
}

fn watch(
    terminal: &mut DefaultTerminal,
    mut history: History,
    access: &Access,
    readings: &Receiver<Reading>,
    stop: &Stop,
) -> Result<()> {
    let (events, mut stale) = (keep_listening(), true);
    while !stop.is_requested() && io::stdout().is_terminal() {
        if stale {
            let screen = Screen { history: &history, access };
            terminal.draw(|frame| frame.render_widget(screen, frame.area()))?;
        }
        let event = events.recv_timeout(KEY_POLL).ok().transpose()?;
        stale = event.is_some();
        if let Some(key) = event.and_then(|it| it.as_key_press_event()) {
            match (key.code, key.modifiers) {
                (KeyCode::Char('q') | KeyCode::Esc, _) => break,
                (KeyCode::Char('c'), KeyModifiers::CONTROL) => break,
                _ => {}
            }
        }
        if let Ok((at, status)) = readings.try_recv() {
            history.record(at, status.map_err(|error| error.to_string()));
            stale = true;
        }
    }
    Ok(())
}

/// One whole screen, for a pipe or a file.
fn as_text(screen: Screen) -> String {
    const WIDTH: u16 = 110;
    let mut buffer = Buffer::empty(Rect::new(0, 0, WIDTH, screen.full_height()));
    screen.render(buffer.area, &mut buffer);
    let line = |cells: &[ratatui::buffer::Cell]| {
        cells.iter().map(|cell| cell.symbol()).collect::<String>().trim_end().to_owned()
    };
    buffer
        .content
        .chunks(WIDTH.into())
        .map(line)
        .collect::<Vec<_>>()
        .join("\n")
        .trim_end()
        .to_owned()
}
