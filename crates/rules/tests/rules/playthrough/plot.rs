//! A diary as an SVG picture: the whole evening above, and its first ten minutes below.

use super::*;

const COLOURS: [&str; 5] = ["#8a5c36", "#6b7785", "#3f9a4d", "#d99a26", "#c8472f"];

fn text(x: u64, y: u64, style: &str, words: impl std::fmt::Display) -> String {
    format!("<text x='{x}' y='{y}' {style}>{words}</text>\n")
}

fn rule(path: String) -> String {
    format!("<path d='{path}' stroke='#ddd'/>\n")
}

pub(super) fn draw(diary: &Diary) -> String {
    let end = diary.finished_at().unwrap();
    let (x, y) = (|tick: u64| 60 + tick * 900 / end, |level: u8| 400 - 11 * u64::from(level));
    let title = format!(
        "A bot that works in {}% of all ticks finishes in {} h {} min",
        (diary.strokes * 100 / end).min(100),
        end / HOUR,
        end % HOUR / MINUTE
    );
    let mut svg = text(60, 30, "font-size='17' font-weight='bold'", title);
    for level in (0..=30).step_by(5) {
        svg += &(rule(format!("M60 {}h900", y(level))) + &text(38, y(level) + 4, "", level));
    }
    for hour in 0..=end / HOUR {
        svg += &text(x(hour * HOUR) - 8, 418, "", format!("{hour} h"));
    }
    svg += &text(14, 58, "", "Level");
    for (at, (skill, colour)) in (0..).zip(Skill::ALL.into_iter().zip(COLOURS)) {
        let levels = diary.levels.iter().filter(|it| it.1 == skill);
        let steps = String::from_iter(levels.map(|it| format!("H{}V{}", x(it.0), y(it.2))));
        svg += &format!(
            "<path d='M60 {}{steps}H960' stroke='{colour}' stroke-width='2' fill='none'/>\n",
            y(1)
        );
        svg += &text(
            120 + 90 * at,
            58,
            &format!("fill='{colour}' font-weight='bold'"),
            format!("{skill:?}"),
        );
    }
    svg += &(text(8, 440, "", "Quests") + &text(8, 470, "", "Gear"));
    for &(tick, _) in &diary.quests {
        svg += &format!("<path d='M{} 428v16' stroke='#333'/>\n", x(tick));
    }
    let is_late_gear =
        |(tick, good): &&(u64, Good)| *tick >= 10 * MINUTE && good.row().gear.is_some();
    for (at, &(tick, good)) in (0..).zip(diary.goods.iter().filter(is_late_gear)) {
        svg += &text(x(tick) - 2, 466 + at % 3 * 15, "", format!("| {}", good.row().title));
    }

    svg += &text(
        60,
        540,
        "font-size='17' font-weight='bold'",
        "The first ten minutes: quests finished, and goods first held (in blue)",
    );
    for minute in 0..10 {
        let left = 10 + 106 * minute;
        svg += &rule(format!("M{} 552v260", left - 4));
        svg += &text(left, 566, "font-weight='bold'", format!("Minute {}", minute + 1));
        let quests = diary.quests.iter().map(|(tick, it)| (*tick, it.row().title, "#222"));
        let goods = diary.goods.iter().map(|(tick, it)| (*tick, it.row().title, "#2563b0"));
        let mut news = Vec::from_iter(quests.chain(goods).filter(|it| it.0 / MINUTE == minute));
        news.sort_by_key(|it| it.0);
        for (row, (_, title, colour)) in (0..).zip(news) {
            svg += &text(left, 581 + 12 * row, &format!("font-size='10' fill='{colour}'"), title);
        }
    }
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 1080 830' font-family='sans-serif' \
         font-size='12'>\n<rect width='1080' height='830' fill='white'/>\n{svg}</svg>\n"
    )
}
