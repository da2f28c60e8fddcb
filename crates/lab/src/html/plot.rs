//! Plots over the time of a run, as SVG. All plots of a page share one time axis and its marks.

use std::fmt::{self, Write};

const WIDTH: f64 = 1100.0;
const HEIGHT: f64 = 200.0;
const LEFT: f64 = 56.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = HEIGHT - 22.0;
const COLOURS: [&str; 10] = [
    "#3b6fb6", "#e08a2e", "#3f9b6d", "#c4504e", "#8667b3", "#8a6a54", "#d57fb4", "#4fb0c0",
    "#b5ad3a", "#8c8c8c",
];

/// A stretch of time that is shaded in every plot.
pub struct Band {
    pub from_s: f64,
    pub to_s: f64,
    pub label: String,
}

pub struct Timeline {
    pub length_s: f64,
    pub faults: Vec<Band>,
    pub phase_ends_s: Vec<f64>,
}

pub struct Line {
    pub name: String,
    /// Seconds and value. An infinite value is marked at the top.
    pub points: Vec<(f64, f64)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Style {
    Lines,
    /// For times that may be a hundredfold apart.
    Logarithmic,
    /// The lines have the same seconds, and each lies on top of those before it.
    Stacked,
}

pub struct Plot<'a> {
    pub title: &'a str,
    pub style: Style,
    pub lines: Vec<Line>,
    /// Drawn as a dashed line. A stack is cut off at it.
    pub limit: Option<f64>,
    pub timeline: &'a Timeline,
}

impl Line {
    pub fn new(name: &str, points: impl IntoIterator<Item = (f64, f64)>) -> Self {
        Self { name: name.into(), points: points.into_iter().collect() }
    }
}

/// 1, 2 or 5 times a power of ten, and no less than `least`.
fn round_up(least: f64) -> f64 {
    let power = 10_f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0]
        .map(|step| step * power)
        .into_iter()
        .find(|&step| step >= least)
        .unwrap_or(power * 10.0)
}

fn steps(step: f64, most: f64) -> impl Iterator<Item = f64> {
    (0..).map(move |count| f64::from(count) * step).take_while(move |&at| at <= most * 1.0001)
}

impl Plot<'_> {
    fn x(&self, at_s: f64) -> f64 {
        LEFT + (at_s / self.timeline.length_s).clamp(0.0, 1.0) * (WIDTH - LEFT - 12.0)
    }

    /// What is drawn: for a stack, the running sums.
    fn heights(&self) -> Vec<Vec<(f64, f64)>> {
        let mut heights: Vec<_> = self.lines.iter().map(|line| line.points.clone()).collect();
        for upper in (1..heights.len()).filter(|_| self.style == Style::Stacked) {
            let lower = heights[upper - 1].clone();
            heights[upper].iter_mut().zip(lower).for_each(|(point, below)| point.1 += below.1);
        }
        heights
    }

    /// The values that get a grid line, from the bottom to the top.
    fn grid(&self, heights: &[Vec<(f64, f64)>]) -> Vec<f64> {
        let values =
            heights.iter().flatten().map(|point| point.1).filter(|value| value.is_finite());
        let most = values.fold(0.001, f64::max);
        let most = match (self.style, self.limit) {
            (Style::Stacked, Some(limit)) => most.min(limit),
            (_, limit) => most.max(limit.unwrap_or(0.0)),
        };
        if self.style == Style::Logarithmic {
            let next = |&at: &f64| (at <= most).then(|| round_up(at * 1.1));
            return std::iter::successors(Some(100.0), next).collect();
        }
        let step = round_up(most / 4.0);
        steps(step, (most / step).ceil() * step).collect()
    }

    fn draw_time(&self, svg: &mut impl Write) -> fmt::Result {
        let mut label_free_from = 0.0;
        for Band { from_s, to_s, label } in &self.timeline.faults {
            let (x, tall) = (self.x(*from_s), BOTTOM - TOP);
            let wide = (self.x(*to_s) - x).max(2.0);
            write!(svg, "<rect class=fault x={x:.1} y={TOP} width={wide:.1} height={tall}>")?;
            write!(svg, "<title>{label}</title></rect>")?;
            if x >= label_free_from {
                write!(svg, "<text class=fault x={x:.1} y={}>{label}</text>", TOP - 5.0)?;
                label_free_from = x + 6.0 * label.len() as f64;
            }
        }
        for x in self.timeline.phase_ends_s.iter().map(|&end_s| self.x(end_s)) {
            write!(svg, "<path class=phase d='M{x:.1} {TOP}V{BOTTOM}'/>")?;
        }
        for at_s in steps(round_up(self.timeline.length_s / 14.0).max(1.0), self.timeline.length_s)
        {
            let (x, y) = (self.x(at_s), HEIGHT - 6.0);
            write!(svg, "<text x={x:.1} y={y} text-anchor=middle>{at_s} s</text>")?;
        }
        Ok(())
    }
}

impl fmt::Display for Plot<'_> {
    fn fmt(&self, svg: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heights = self.heights();
        let grid = self.grid(&heights);
        let scale = |value: f64| if self.style == Style::Logarithmic { value.ln() } else { value };
        let (low, high) = (scale(grid[0]), scale(grid[grid.len() - 1]));
        let y =
            |value| BOTTOM - ((scale(value) - low) / (high - low)).clamp(0.0, 1.0) * (BOTTOM - TOP);
        let right = self.x(f64::MAX);

        write!(svg, "<figure><figcaption><b>{}</b>", self.title)?;
        for (line, colour) in self.lines.iter().zip(COLOURS) {
            write!(svg, "<span><i style=background:{colour}></i>{}</span>", line.name)?;
        }
        write!(svg, "</figcaption><svg viewBox='0 0 {WIDTH} {HEIGHT}' role=img>")?;
        self.draw_time(svg)?;
        for &value in &grid {
            let (y, x, shown) = (y(value), LEFT - 6.0, value as f32);
            write!(svg, "<path class=grid d='M{LEFT} {y:.1}H{right}'/>")?;
            write!(svg, "<text x={x} y={:.1} text-anchor=end>{shown}</text>", y + 4.0)?;
        }
        // The top of a stack first, so that each lower layer covers it.
        for (points, colour) in heights.iter().zip(COLOURS).rev() {
            let spot =
                |&(at_s, value): &(f64, f64)| format!("{:.1},{:.1} ", self.x(at_s), y(value));
            let path: String = points.iter().map(spot).collect();
            if let (Style::Stacked, [first, .., last]) = (self.style, &points[..]) {
                let floor = spot(&(last.0, 0.0)) + &spot(&(first.0, 0.0));
                write!(svg, "<polygon fill={colour} points='{path}{floor}'/>")?;
                continue;
            }
            write!(svg, "<polyline stroke={colour} points='{path}'/>")?;
            for x in
                points.iter().filter(|point| point.1.is_infinite()).map(|point| self.x(point.0))
            {
                write!(
                    svg,
                    "<circle class=never cx={x:.1} cy={TOP} r=3><title>never</title></circle>"
                )?;
            }
        }
        if let Some(limit) = self.limit.filter(|_| self.style != Style::Stacked) {
            write!(svg, "<path class=limit d='M{LEFT} {:.1}H{right}'/>", y(limit))?;
        }
        write!(svg, "</svg></figure>")
    }
}
