//! A chart of lines, as SVG.

use anyhow::Result;
use plotters::coord::{Shift, types::RangedCoordf64};
use plotters::prelude::*;
use std::collections::BTreeSet;
use std::ops::Range;

/// Narrow enough for its text to be legible when a phone has shrunk it.
const INLINE_SIZE: (u32, u32) = (520, 330);
const FONT: &str = "sans-serif";
/// Okabe and Ito's, which readers who are colour-blind can tell apart.
const COLOURS: [RGBColor; 7] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(90, 90, 90),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];
/// A line with more points than this is drawn without marking each.
const MARKED_MAX: usize = 12;
/// More shades than this would bury each other, and are drawn as strips above the lines, in a lane for each name.
const SHADES_MAX: usize = 3;
/// A point further out than this, as *never* is, is left out.
const PLACE_MAX: f64 = 1e15;

/// Lines over two axes.
#[allow(missing_docs, reason = "the names say it")]
pub struct Chart {
    pub title: String,
    pub x: Axis,
    pub y: Axis,
    /// Each has the [`colour`] of its place here.
    pub series: Vec<Series>,
    pub shades: Vec<Shade>,
}

/// A scale, with its caption.
#[derive(Clone, Copy)]
pub enum Axis {
    /// From zero.
    Linear(&'static str),
    /// From a power of ten.
    Logarithmic(&'static str),
    /// For shares, with equal steps from 0 to 90%, to 99%, to 99.9% and so on.
    Nines(&'static str),
}

/// One line.
pub struct Series {
    /// What the legend calls it.
    pub name: String,
    /// From left to right.
    pub points: Vec<(f64, f64)>,
    /// A limit is dashed and grey.
    pub is_limit: bool,
}

/// A stretch of the x axis to set apart.
#[derive(PartialEq)]
pub struct Shade {
    /// Written at its top, if there is room.
    pub name: &'static str,
    /// Where it lies.
    pub span: Range<f64>,
}

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Plot<'a, 'b> = ChartContext<'a, SVGBackend<'b>, Cartesian2d<RangedCoordf64, RangedCoordf64>>;

impl Series {
    /// A line of measurements.
    pub fn new(name: impl Into<String>, points: impl IntoIterator<Item = (f64, f64)>) -> Self {
        Self { name: name.into(), points: points.into_iter().collect(), is_limit: false }
    }
}

impl Chart {
    /// For a page, which supplies the background, the title and the legend.
    pub fn to_inline_svg(&self) -> Result<String> {
        render(INLINE_SIZE, |area| {
            self.draw(ChartBuilder::on(area).margin_top(8).margin_right(28).y_label_area_size(86), 6).map(drop)
        })
    }

    fn draw<'a, 'b>(&self, frame: &mut ChartBuilder<'a, '_, SVGBackend<'b>>, ticks: usize) -> Result<Plot<'a, 'b>> {
        let places = || self.series.iter().flat_map(|series| self.places(series));
        let (lanes, lane_height) = self.lanes();
        let room = f64::max(1.35, 1.05 / (1.0 - lanes.len() as f64 * lane_height));
        let (xs, ys) = (self.x.range(places().map(|it| it.0), 1.03), self.y.range(places().map(|it| it.1), room));
        let (x_ticks, y_ticks) = (self.x.ticks(&xs, ticks), self.y.ticks(&ys, ticks));
        let mut plot = frame.x_label_area_size(44).build_cartesian_2d(xs, ys)?;
        plot.configure_mesh()
            .x_labels(x_ticks)
            .y_labels(y_ticks)
            .label_style((FONT, 16))
            .bold_line_style(BLACK.mix(0.12))
            .light_line_style(TRANSPARENT)
            .x_desc(self.x.caption())
            .y_desc(self.y.caption())
            .x_label_formatter(&|&place| self.x.label(place))
            .y_label_formatter(&|&place| self.y.label(place))
            .draw()?;
        if lanes.is_empty() { self.draw_shades(&mut plot) } else { self.draw_lanes(&mut plot) }?;
        for (series, &colour) in self.series.iter().zip(COLOURS.iter().cycle()) {
            if series.is_limit {
                plot.draw_series(DashedLineSeries::new(self.places(series), 6, 5, BLACK.mix(0.6).stroke_width(2)))?;
                continue;
            }
            let line = LineSeries::new(self.places(series), colour.filled().stroke_width(2));
            plot.draw_series(line.point_size(if series.points.len() <= MARKED_MAX { 3 } else { 0 }))?
                .label(&series.name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(3)));
        }
        Ok(plot)
    }

    fn draw_shades(&self, plot: &mut Plot) -> Result<()> {
        let (xs, ys) = (plot.x_range(), plot.y_range());
        let mut written_until = i32::MIN;
        for Shade { name, span } in &self.shades {
            let [start, end] = [span.start, span.end].map(|x| x.clamp(xs.start, xs.end));
            plot.draw_series([Rectangle::new([(start, ys.start), (end, ys.end)], BLACK.mix(0.06).filled())])?;
            let [left, right] = [start, xs.end].map(|x| plot.backend_coord(&(x, ys.end)).0);
            let width = 7 * name.len() as i32 + 8;
            if !name.is_empty() && written_until <= left && left + width <= right {
                written_until = left + width;
                plot.draw_series([EmptyElement::at((start, ys.end)) + Text::new(*name, (4, 5), (FONT, 16))])?;
            }
        }
        Ok(())
    }

    fn draw_lanes(&self, plot: &mut Plot) -> Result<()> {
        let (xs, ys, (lanes, share)) = (plot.x_range(), plot.y_range(), self.lanes());
        let height = share * (ys.end - ys.start);
        for (place, name) in lanes.into_iter().enumerate() {
            let top = ys.end - place as f64 * height;
            let strips = self.shades.iter().filter(|shade| shade.name == name).map(|Shade { span, .. }| {
                let [start, end] = [span.start, span.end].map(|x| x.clamp(xs.start, xs.end));
                Rectangle::new([(start, top - 0.7 * height), (end, top - 0.95 * height)], BLACK.mix(0.45).filled())
            });
            plot.draw_series(strips)?;
            plot.draw_series([EmptyElement::at((xs.start, top)) + Text::new(name, (4, 2), (FONT, 16))])?;
        }
        Ok(())
    }

    /// Their names, if the shades need lanes, and the share of the height that each takes.
    fn lanes(&self) -> (BTreeSet<&'static str>, f64) {
        let shades = self.shades.iter().filter(|_| self.shades.len() > SHADES_MAX);
        let names: BTreeSet<_> = shades.map(|shade| shade.name).collect();
        let share = f64::min(0.085, 0.6 / names.len() as f64);
        (names, share)
    }

    fn places(&self, series: &Series) -> impl Iterator<Item = (f64, f64)> + Clone {
        let places = series.points.iter().map(|&(x, y)| (self.x.place(x), self.y.place(y)));
        places.filter(|(x, y)| x.abs() < PLACE_MAX && y.abs() < PLACE_MAX)
    }
}

fn render(size: (u32, u32), draw: impl FnOnce(&Area) -> Result<()>) -> Result<String> {
    let mut svg = String::new();
    let area = SVGBackend::with_string(&mut svg, size).into_drawing_area();
    draw(&area)?;
    area.present()?;
    drop(area);
    Ok(svg)
}

/// Values are drawn at *places*, which on a logarithmic axis are their logarithms.
impl Axis {
    fn caption(self) -> &'static str {
        let (Self::Linear(caption) | Self::Logarithmic(caption) | Self::Nines(caption)) = self;
        caption
    }

    fn place(self, value: f64) -> f64 {
        match self {
            Self::Linear(_) => value,
            Self::Logarithmic(_) => value.log10(),
            Self::Nines(_) => -(1.0 - value).log10(),
        }
    }

    fn label(self, place: f64) -> String {
        match self {
            Self::Linear(_) => label(place),
            Self::Logarithmic(_) => label(10_f64.powf(place)),
            Self::Nines(_) => format!("{:.*}%", (place as usize).saturating_sub(2), 100.0 - 10_f64.powf(2.0 - place)),
        }
    }

    /// One that holds all these places, stretched by `room` at the far end. It is never empty.
    fn range(self, places: impl Iterator<Item = f64> + Clone, room: f64) -> Range<f64> {
        let least = places.clone().reduce(f64::min).filter(|_| matches!(self, Self::Logarithmic(_)));
        let start = least.map_or(0.0, f64::floor);
        let length = (places.fold(start, f64::max) - start) * room;
        start..start + if length > 1e-3 { length } else { 1.0 }
    }

    /// How many to allow. On the uneven axes, so few that they fall on whole places.
    fn ticks(self, range: &Range<f64>, most: usize) -> usize {
        match self {
            Self::Linear(_) => most,
            Self::Logarithmic(_) | Self::Nines(_) => most.min((range.end - range.start) as usize + 1),
        }
    }
}

/// That of a chart's series, as CSS writes it.
pub fn colour(series: usize) -> String {
    let RGBColor(red, green, blue) = COLOURS[series % COLOURS.len()];
    format!("#{red:02X}{green:02X}{blue:02X}")
}

/// A number to two decimals at most, with its thousands set apart.
pub fn label(value: f64) -> String {
    match value.round() as u64 {
        0..1000 => ((value * 100.0).round() / 100.0).to_string(),
        whole => format!("{},{:03}", label((whole / 1000) as f64), whole % 1000),
    }
}
