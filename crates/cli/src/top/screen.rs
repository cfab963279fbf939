//! What `top` draws.

use bytesize::ByteSize;
use hotshard_control::{NodeStatus, Status};
use hotshard_format::ids::Incarnation;
use ratatui::prelude::*;
use ratatui::widgets::{Block, Borders, Cell, Paragraph, RenderDirection, Row, Sparkline, Table};

use super::history::{History, Step};
use crate::admin::Access;
use crate::admin::status::{node_state, server_state, summary, usage, verdict};
use crate::output::short;

const HEAD_LINES: u16 = 6;
const CHART_LINES: u16 = 4;
/// A table's title and header.
const TABLE_LINES: u16 = 2;
const HOT_ROWS: u16 = 10;
const BAR_CELLS: usize = 12;

pub struct Screen<'a> {
    pub history: &'a History,
    pub access: &'a Access,
}

impl Widget for Screen<'_> {
    fn render(self, area: Rect, buffer: &mut Buffer) {
        let [nodes, servers] = self.list_heights();
        // On a short terminal the charts go first, and then each table gives up rows.
        let charts = if area.height < 30 { 0 } else { CHART_LINES };
        let spare = area.height.saturating_sub(HEAD_LINES + charts);
        let servers = servers.min(spare / 3);
        let nodes = nodes.min((spare - servers) * 2 / 3);
        let heights = [HEAD_LINES, charts, nodes, spare - servers - nodes, servers];
        let [head, charts, nodes, hot, servers] = area.layout(&Layout::vertical(heights));
        self.head().render(head, buffer);
        self.charts(charts, buffer);
        Widget::render(self.nodes(nodes.height), nodes, buffer);
        let [keys, shards] =
            hot.layout(&Layout::horizontal([3, 2].map(Constraint::Fill)).spacing(2));
        Widget::render(self.hot_keys(), keys, buffer);
        Widget::render(self.hot_shards(), shards, buffer);
        Widget::render(self.servers(), servers, buffer);
    }
}

impl Screen<'_> {
    /// The height at which nothing is left out.
    pub fn full_height(&self) -> u16 {
        let [nodes, servers] = self.list_heights();
        let hot = (TABLE_LINES + HOT_ROWS).max(nodes / 2 + 1).max(2 * servers);
        HEAD_LINES + CHART_LINES + nodes + hot + servers
    }

    fn status(&self) -> &Status {
        &self.history.status
    }

    fn list_heights(&self) -> [u16; 2] {
        let lengths = [self.status().node_list.len(), self.status().server_list.len()];
        lengths.map(|rows| TABLE_LINES + rows as u16)
    }

    fn head(&self) -> Paragraph<'_> {
        let verdict = match &self.history.failure {
            Some(failure) => format!("NO ANSWER, so the rest is old: {failure}").red(),
            None if self.status().healthy => verdict(self.status()).green(),
            None => verdict(self.status()).red(),
        };
        let step = self.history.last_step();
        let counted = step.counted;
        let rate = |count| short(step.per_second(count));
        let share = |count: u64| count * 100 / step.lookups().max(1);
        let traffic = format!(
            "Traffic  {} lookups/s ({} late), {} writes/s ({} refused)",
            rate(step.lookups()),
            rate(counted.lookups_unavailable),
            rate(counted.writes),
            rate(counted.writes_refused),
        );
        let answers = format!(
            "Answers  {}% local copy, {}% owner, {}% pool, {}% shared with another lookup",
            share(counted.lookups_local),
            share(counted.lookups_owner),
            share(counted.lookups_direct),
            share(counted.lookups_shared),
        );
        let rest = [traffic, answers].into_iter().chain(summary(self.status())).map(Line::from);
        Paragraph::new([verdict.bold().into()].into_iter().chain(rest).collect::<Vec<_>>())
    }

    fn charts(&self, area: Rect, buffer: &mut Buffer) {
        type Count = fn(&Step) -> u64;
        let charts: [(_, Count); _] = [
            ("Lookups/s", Step::lookups),
            ("Local answers/s", |step| step.counted.lookups_local),
            ("Moves/s", |step| step.moves),
        ];
        let areas: [Rect; 3] =
            area.layout(&Layout::horizontal([Constraint::Fill(1); 3]).spacing(2));
        for ((title, count), area) in charts.into_iter().zip(areas) {
            let steps = self.history.steps.iter().take(area.width.into());
            let rates: Vec<_> =
                steps.map(|step| step.per_second(count(step)).ceil() as u64).collect();
            let peak = short(rates.iter().max().map_or(0.0, |&peak| peak as f64));
            let chart = Sparkline::default().data(rates).direction(RenderDirection::RightToLeft);
            chart.cyan().block(titled(format!("{title}, peak {peak}"))).render(area, buffer);
        }
    }

    fn nodes(&self, height: u16) -> Table<'_> {
        let mut nodes: Vec<_> = self.status().node_list.iter().collect();
        let mut title = format!("Nodes: {} alive", self.status().nodes);
        if nodes.len() > height.saturating_sub(TABLE_LINES).into() {
            nodes.sort_by(|a, b| a.alive.cmp(&b.alive).then(b.busy.total_cmp(&a.busy)));
            title += ", the busiest first";
        } else {
            nodes.sort_by_key(|node| (node.address.len(), &node.address));
        }
        let row = |node: &NodeStatus| {
            let busy = format!("{} {:3.0}%", bar(node.busy), node.busy * 100.0);
            let memory = ByteSize(node.index_bytes + node.cache_bytes + node.copy_bytes);
            let shards = format!("{}+{}", node.shards_owned, node.shards_pooled);
            let (lookups, writes) = (short(node.lookups_per_s), short(node.writes_per_s));
            let (name, state) = (self.access.name(&node.address), node_state(node).to_owned());
            vec![name, state, busy, lookups, writes, shards, memory.to_string()]
        };
        let columns = [("node", 0), ("state", 8), ("busy", 17), ("lookups/s", 9), ("writes/s", 8)];
        let columns = [&columns[..], &[("owned+pooled", 12), ("memory", 10)]].concat();
        table(title, &columns, nodes.into_iter().map(row))
    }

    fn node_name(&self, incarnation: Incarnation) -> String {
        let node = self.status().node_list.iter().find(|node| node.incarnation == incarnation);
        node.map_or_else(|| "gone".to_owned(), |node| self.access.name(&node.address))
    }

    fn hot_keys(&self) -> Table<'_> {
        let rows = self.status().hot_keys.iter().map(|hot| {
            let (rate, sharers) = (short(hot.requests_per_s), hot.sharers.to_string());
            vec![hot.key.clone(), self.node_name(hot.owner), rate, short(hot.writes_per_s), sharers]
        });
        let columns = [("key", 0), ("owner", 0), ("asked/s", 7), ("writes/s", 8), ("sharers", 7)];
        table("Hottest keys".to_owned(), &columns, rows)
    }

    fn hot_shards(&self) -> Table<'_> {
        let rows = self.status().hot_shards.iter().map(|hot| {
            let shard = format!("{}{}", hot.shard, if hot.owned { "" } else { " pooled" });
            let (lookups, writes) = (short(hot.lookups_per_s), short(hot.writes_per_s));
            vec![shard, self.node_name(hot.steward), lookups, writes]
        });
        let columns = [("shard", 0), ("steward", 0), ("lookups/s", 9), ("writes/s", 8)];
        table("Hottest shards".to_owned(), &columns, rows)
    }

    fn servers(&self) -> Table<'_> {
        let mut servers: Vec<_> = self.status().server_list.iter().collect();
        servers.sort_by_key(|server| (server.up, !server.draining, server.id));
        let rows = servers.into_iter().map(|server| {
            let (used, size) = (server.used_bytes, server.region_bytes);
            let (name, state) =
                (self.access.name(&server.address), server_state(server).to_owned());
            vec![name, state, bar(used as f64 / size as f64), usage(used, size)]
        });
        let title = format!("Memory servers: {} up", self.status().memory_servers);
        table(title, &[("server", 0), ("state", 8), ("", BAR_CELLS as u16), ("used", 29)], rows)
    }
}

fn titled(title: String) -> Block<'static> {
    Block::new().borders(Borders::TOP).dark_gray().title(format!("{title} ").reset().bold())
}

/// A column of width zero holds names and takes what is left. The others are set to the right.
fn table(
    title: String,
    columns: &[(&'static str, u16)],
    rows: impl Iterator<Item = Vec<String>>,
) -> Table<'static> {
    let row = |texts: Vec<String>| {
        let side = |width| if width == 0 { Alignment::Left } else { Alignment::Right };
        let cell = |(text, &(_, width))| Cell::from(Text::from(text).alignment(side(width)));
        Row::new(texts.into_iter().zip(columns).map(cell)).reset()
    };
    let header = row(columns.iter().map(|(name, _)| (*name).to_owned()).collect()).dim();
    let widths = columns.iter().map(|&(_, width)| match width {
        0 => Constraint::Fill(1),
        width => Constraint::Length(width),
    });
    Table::new(rows.map(row), widths).header(header).block(titled(title))
}

fn bar(share: f64) -> String {
    let full = (share.clamp(0.0, 1.0) * BAR_CELLS as f64).round() as usize;
    "█".repeat(full) + &"·".repeat(BAR_CELLS - full)
}
