//! The links between Markdown files: which are dead, and how a package does without those that lead out of it.

use std::{collections::BTreeSet, fs, ops::Range, path::Path};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// A link or an image whose file or heading does not exist.
pub struct Dead {
    pub target: String,
    whole: Range<usize>,
    label: Range<usize>,
}

/// In `text`, which is that of the file `page`. Links to other hosts are not followed.
pub fn dead(page: &Path, text: &str) -> Vec<Dead> {
    let (mut all, mut open) = (Vec::new(), Vec::<Dead>::new());
    for (event, range) in Parser::new_ext(text, Options::ENABLE_TABLES).into_offset_iter() {
        if let Event::End(TagEnd::Link | TagEnd::Image) = event {
            all.extend(open.pop().filter(|link| !exists(page, &link.target)));
            continue;
        }
        for Dead { label, .. } in &mut open {
            *label = label.start.min(range.start)..range.end.max(label.end);
        }
        if let Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) = event {
            let label = range.end..range.start;
            open.push(Dead { target: dest_url.into_string(), whole: range, label });
        }
    }
    all
}

/// The text with only the words of its dead links.
pub fn without_dead(page: &Path, text: &str) -> String {
    let mut kept = text.to_owned();
    for Dead { whole, label, .. } in dead(page, text).into_iter().rev() {
        kept.replace_range(whole, text.get(label).unwrap_or_default());
    }
    kept
}

fn exists(page: &Path, target: &str) -> bool {
    let (file, anchor) = target.split_once('#').unwrap_or((target, ""));
    let file = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    target.contains(':')
        || anchor.is_empty() && file.exists()
        || fs::read_to_string(file).is_ok_and(|text| anchors(&text).contains(anchor))
}

/// As GitHub names the headings.
fn anchors(text: &str) -> BTreeSet<String> {
    let (mut all, mut words) = (BTreeSet::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => words.clear(),
            Event::Text(part) | Event::Code(part) => words += &part,
            Event::End(TagEnd::Heading(_)) => {
                let name = words.to_lowercase().replace(' ', "-");
                all.insert(
                    name.replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), ""),
                );
            }
            _ => {}
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    #[test]
    fn only_dead_links_lose_their_targets() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("b.md"), "# The `cap`, again").unwrap();
        let page = folder.path().join("a.md");
        let alive = "[x](b.md#the-cap-again) [y](https://example.org) `[z](c.md)`";
        let text = format!("[**a** `b`](c.md) {alive} [c](b.md#gone) ![d](d.png)");
        assert_eq!(without_dead(&page, &text), format!("**a** `b` {alive} c d"));
    }

    /// The journal is a record, and may name what is gone.
    #[test]
    fn no_link_in_the_documents_is_dead() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let mut git = Command::new("git");
        let pages = crate::output(git.args(["ls-files", "*.md", ":!journal"]).current_dir(&root));
        let mut found = Vec::new();
        for name in pages.unwrap().lines() {
            let page = root.join(name);
            let links = dead(&page, &fs::read_to_string(&page).unwrap());
            found.extend(links.iter().map(|link| format!("{name}: {}", link.target)));
        }
        assert!(found.is_empty(), "{found:#?}");
    }
}
