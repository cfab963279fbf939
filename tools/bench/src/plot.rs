//! Draws reports as SVG.

use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::report::{FORMAT, Point, Purpose, Report, Run};
use crate::units::Count;

const FONT: &str = "sans-serif";
const GRID: RGBColor = RGBColor(225, 225, 225);
const MARK: RGBColor = RGBColor(110, 110, 110);
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    kind: Kind,
}

#[derive(Debug, clap::Subcommand)]
enum Kind {
    /// Latency, load by node and moves over the headline run
    Timeline {
        /// A report in JSON
        report: PathBuf,
        /// The SVG file to write
        #[arg(long)]
        out: PathBuf,
    },
    /// Latency against rate, with a pair of lines for each report
    Rates {
        /// Reports in JSON, made with --rates or --search
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// The SVG file to write
        #[arg(long)]
        out: PathBuf,
    },
}

/// One line. An empty label keeps it out of the legend.
struct Line {
    label: String,
    style: ShapeStyle,
    points: Vec<(f64, f64)>,
}

struct Panel<'a> {
    x: Range<f64>,
    x_label: &'a str,
    y_label: &'a str,
    /// The auctions' limit, if the y axis is latency. That axis is in powers of ten.
    limit_ms: Option<f64>,
    lines: Vec<Line>,
    /// Places on the x axis to mark.
    marks: &'a [f64],
}

pub fn run(args: &Args) -> Result<()> {
    let mut svg = String::new();
    let out = match &args.kind {
        Kind::Timeline { report, out } => timeline(&read(report)?, &mut svg).map(|()| out),
        Kind::Rates { reports, out } => {
            let reports = reports.iter().map(|path| read(path)).collect::<Result<Vec<_>>>()?;
            rates(&reports, &mut svg).map(|()| out)
        }
    }?;
    std::fs::write(out, svg).with_context(|| format!("write {out:?}"))
}

fn read(path: &Path) -> Result<Report> {
    let read = || anyhow::Ok(serde_json::from_slice::<Report>(&std::fs::read(path)?)?);
    let report = read().with_context(|| format!("read the report {path:?}"))?;
    ensure!(report.format == FORMAT, "{path:?} has format {}, not {FORMAT}", report.format);
    Ok(report)
}

fn timeline(report: &Report, svg: &mut String) -> Result<()> {
    let run = &report.headline;
    let line = |label: &str, style: ShapeStyle, y: &dyn Fn(&Point) -> Option<f64>| Line {
        label: label.to_owned(),
        style,
        points: run.timeline.iter().filter_map(|point| Some((point.t_s, y(point)?))).collect(),
    };
    let [blue, red, green, ..] = COLOURS.map(|colour| colour.stroke_width(2));
    let latency = vec![
        line("update p99", COLOURS[2].into(), &|point| Some(point.update_p99_ms)),
        line("auction p99", red, &|point| Some(point.p99_ms)),
        line("auction p50", blue, &|point| Some(point.p50_ms)),
    ];
    let nodes = run.timeline.first().map_or(0, |point| point.busy.len());
    let busy = |node: usize| {
        let colour = ShapeStyle::from(COLOURS[node % COLOURS.len()].mix(0.8));
        line("", colour, &|point| Some(point.busy.get(node)? * 100.0))
    };
    let local = line("", green, &|point| Some(point.hot_feature_local_share? * 100.0));
    let mut panels = vec![
        ("latency, ms", latency),
        ("each node busy, %", (0..nodes).map(busy).collect()),
        ("moves in 100 ms", vec![line("", blue, &|point| point.moves.map(f64::from))]),
        ("hot features local, %", vec![local]),
    ];
    panels.retain(|(_, lines)| lines.iter().any(|line| !line.points.is_empty()));
    let root =
        SVGBackend::with_string(svg, (960, 60 + 200 * panels.len() as u32)).into_drawing_area();
    root.fill(&WHITE)?;
    let (name, rate) = (&report.workload.name, Count(run.rate));
    let title = format!("{name} at {rate} lookups/s on {}", report.conditions.target);
    let areas = root.titled(&title, (FONT, 20))?.split_evenly((panels.len(), 1));
    let kill = run.incidents.kill.iter().map(|kill| kill.at_s);
    let marks: Vec<f64> = run.shifts.iter().map(|shift| shift.at_s).chain(kill).collect();
    let last = panels.len().saturating_sub(1);
    for (at, (area, (y_label, lines))) in areas.iter().zip(panels).enumerate() {
        let x_label = if at == last { "seconds (dashes mark shifts and kills)" } else { "" };
        let limit_ms = (at == 0).then_some(run.limits.auction_ms);
        let panel = Panel { x: 0.0..run.seconds, x_label, y_label, limit_ms, lines, marks: &marks };
        draw(area, panel)?;
    }
    Ok(root.present()?)
}

fn rates(reports: &[Report], svg: &mut String) -> Result<()> {
    let mut lines = Vec::new();
    for (report, colour) in reports.iter().zip(COLOURS.iter().cycle()) {
        // Probes are drawn only where the full runs alone would make no curve.
        let mut runs: Vec<&Run> = report.runs.iter().collect();
        if runs.iter().filter(|run| run.purpose == Purpose::Full).count() >= runs.len().div_ceil(2)
        {
            runs.retain(|run| run.purpose == Purpose::Full);
        }
        runs.sort_by(|a, b| a.rate.total_cmp(&b.rate));
        let points = |y: fn(&Run) -> f64| runs.iter().map(|run| (run.rate, y(run))).collect();
        let label = format!("{} on {}", report.workload.name, report.conditions.target);
        lines.push(Line { label, style: colour.stroke_width(3), points: points(|run| run.p99_ms) });
        lines.push(Line {
            label: String::new(),
            style: colour.into(),
            points: points(|run| run.p50_ms),
        });
    }
    let most = lines.iter().flat_map(|line| &line.points).map(|point| point.0).fold(1.0, f64::max);
    let root = SVGBackend::with_string(svg, (960, 520)).into_drawing_area();
    root.fill(&WHITE)?;
    let (x_label, y_label) = ("lookups/s offered", "auction p99 (thick) and p50 (thin), ms");
    let limit_ms = reports.first().map(|report| report.headline.limits.auction_ms);
    draw(&root, Panel { x: 0.0..most * 1.03, x_label, y_label, limit_ms, lines, marks: &[] })?;
    Ok(root.present()?)
}

fn draw(area: &DrawingArea<SVGBackend<'_>, Shift>, mut panel: Panel<'_>) -> Result<()> {
    let latency = panel.limit_ms.is_some();
    for line in panel.lines.iter_mut().filter(|_| latency) {
        line.points.retain(|point| point.1 > 0.0);
        line.points.iter_mut().for_each(|point| point.1 = point.1.log10());
    }
    let ys = panel.lines.iter().flat_map(|line| &line.points).map(|point| point.1);
    let (least, most) = (ys.clone().fold(0.0, f64::min), ys.fold(1.0, f64::max));
    let y = if latency { least.floor()..most.ceil() } else { 0.0..most * 1.05 };
    let y_labels = if latency { (y.end - y.start) as usize + 1 } else { 5 };
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .x_label_area_size(36)
        .y_label_area_size(64)
        .build_cartesian_2d(panel.x.clone(), y.clone())?;
    let y_text = |y: &f64| if latency { 10f32.powf(*y as f32) } else { *y as f32 }.to_string();
    let x_text = |x: &f64| if *x < 1e3 { (*x as f32).to_string() } else { Count(*x).to_string() };
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GRID).label_style((FONT, 15)).y_labels(y_labels);
    mesh.x_desc(panel.x_label).y_desc(panel.y_label);
    mesh.x_label_formatter(&x_text).y_label_formatter(&y_text).draw()?;

    let limit = panel.limit_ms.map(|ms| [panel.x.start, panel.x.end].map(|x| (x, ms.log10())));
    for ends in panel.marks.iter().map(|&x| [(x, y.start), (x, y.end)]).chain(limit) {
        chart.draw_series(DashedLineSeries::new(ends, 6, 5, MARK.into()))?;
    }
    for Line { label, style, points } in panel.lines {
        let dots = if points.len() < 50 { 3 } else { 0 };
        let series = chart.draw_series(LineSeries::new(points, style.filled()).point_size(dots))?;
        if !label.is_empty() {
            series
                .label(label)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style));
        }
    }
    if latency {
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperLeft).label_font((FONT, 15));
        legend.background_style(WHITE.mix(0.85)).draw()?;
    }
    Ok(())
}
