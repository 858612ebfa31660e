//! A chart of lines, as SVG.

use anyhow::Result;
use plotters::prelude::*;
use std::ops::Range;

const SIZE: (u32, u32) = (800, 460);
const FONT: &str = "sans-serif";
/// Okabe and Ito's, which readers who are colour-blind can tell apart.
const COLOURS: [RGBColor; 5] =
    [RGBColor(0, 114, 178), RGBColor(213, 94, 0), RGBColor(0, 158, 115), RGBColor(204, 121, 167), RGBColor(90, 90, 90)];
/// A line with more points than this is drawn without marking each.
const MARKED_MAX: usize = 12;

pub struct Chart {
    pub title: String,
    pub x: Axis,
    pub y: Axis,
    pub series: Vec<Series>,
    /// A stretch of the x axis to set apart.
    pub shaded: Option<Range<f64>>,
}

/// With its caption.
#[derive(Clone, Copy)]
pub enum Axis {
    Linear(&'static str),
    Logarithmic(&'static str),
}

pub struct Series {
    pub name: String,
    pub points: Vec<(f64, f64)>,
}

impl Chart {
    pub fn to_svg(&self) -> Result<String> {
        let mut svg = String::new();
        self.draw(SVGBackend::with_string(&mut svg, SIZE).into_drawing_area())?;
        Ok(svg)
    }

    fn draw(&self, area: DrawingArea<SVGBackend, plotters::coord::Shift>) -> Result<()> {
        let points = || self.series.iter().flat_map(|series| &series.points);
        let (xs, ys) = (self.x.range(points().map(|it| it.0), 1.03), self.y.range(points().map(|it| it.1), 1.35));
        let (x_ticks, y_ticks) = (self.x.ticks(&xs), self.y.ticks(&ys));
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .caption(&self.title, (FONT, 22))
            .margin(16)
            .x_label_area_size(44)
            .y_label_area_size(76)
            .build_cartesian_2d(xs, ys.clone())?;
        chart
            .configure_mesh()
            .x_labels(x_ticks)
            .y_labels(y_ticks)
            .label_style((FONT, 16))
            .bold_line_style(BLACK.mix(0.12))
            .light_line_style(TRANSPARENT)
            .x_desc(self.x.caption())
            .y_desc(self.y.caption())
            .x_label_formatter(&|&place| label(self.x.value(place)))
            .y_label_formatter(&|&place| label(self.y.value(place)))
            .draw()?;
        let shade =
            |it: &Range<f64>| Rectangle::new([(it.start, ys.start), (it.end, ys.end)], BLACK.mix(0.06).filled());
        chart.draw_series(self.shaded.iter().map(shade))?;
        for (series, colour) in self.series.iter().zip(COLOURS) {
            let places = series.points.iter().map(|&(x, y)| (self.x.place(x), self.y.place(y)));
            let line = LineSeries::new(places, colour.filled().stroke_width(2));
            chart
                .draw_series(line.point_size(if series.points.len() <= MARKED_MAX { 3 } else { 0 }))?
                .label(&series.name)
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], colour.stroke_width(3)));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::UpperLeft).label_font((FONT, 15)).background_style(WHITE).draw()?;
        Ok(area.present()?)
    }
}

/// Values are drawn at *places*, which on a logarithmic axis are their logarithms.
impl Axis {
    fn caption(self) -> &'static str {
        let (Self::Linear(caption) | Self::Logarithmic(caption)) = self;
        caption
    }

    fn place(self, value: f64) -> f64 {
        if matches!(self, Self::Linear(_)) { value } else { value.log10() }
    }

    fn value(self, place: f64) -> f64 {
        if matches!(self, Self::Linear(_)) { place } else { 10_f64.powf(place) }
    }

    /// Places for all these values, stretched by `room` at the far end.
    fn range(self, values: impl Iterator<Item = f64> + Clone, room: f64) -> Range<f64> {
        let places = values.map(|value| self.place(value));
        let start = if matches!(self, Self::Linear(_)) { 0.0 } else { places.clone().fold(f64::MAX, f64::min).floor() };
        start..start + (places.fold(start, f64::max) - start) * room
    }

    /// How many to allow. So few on a logarithmic axis that they fall on the powers of ten.
    fn ticks(self, range: &Range<f64>) -> usize {
        match self {
            Self::Linear(_) => 10,
            Self::Logarithmic(_) => (range.end - range.start) as usize + 1,
        }
    }
}

/// A number to two decimals at most, with its thousands set apart.
pub fn label(value: f64) -> String {
    match value.round() as u64 {
        0..1000 => ((value * 100.0).round() / 100.0).to_string(),
        whole => format!("{},{:03}", label((whole / 1000) as f64), whole % 1000),
    }
}
