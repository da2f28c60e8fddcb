//! A library names a file by the path that it was given, and `/proc/self/fd/7` tells an operator nothing.

use std::{borrow::Cow, path::Path, sync::Arc};

use hollowmere_history::HeldFolder;
use parking_lot::RwLock;

/// Never closed, so that no other file gets one of their numbers.
static KEPT: RwLock<Vec<(Arc<HeldFolder>, String)>> = RwLock::new(Vec::new());

pub fn keep(folder: Arc<HeldFolder>, name: &Path) {
    // A line of the log may be JSON.
    let name =
        name.to_string_lossy().replace(|it: char| it.is_control() || "\"\\".contains(it), "?");
    KEPT.write().push((folder, name));
}

/// The text, with the name of each data folder in place of the path by which this process holds it.
pub fn by_name(text: &str) -> Cow<'_, str> {
    let mut text = Cow::Borrowed(text);
    for (folder, name) in KEPT.read().iter() {
        let path = folder.path().to_string_lossy();
        let is_whole = |at: &usize| !text[at + path.len()..].starts_with(char::is_numeric);
        for at in Vec::from_iter(text.rmatch_indices(&*path).map(|it| it.0).filter(is_whole)) {
            text.to_mut().replace_range(at..at + path.len(), name);
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_held_folder_is_shown_by_its_name_and_no_other_file_is() {
        let folder = Arc::new(HeldFolder::open("/".as_ref()).unwrap());
        let path = folder.path().display().to_string();
        keep(folder, "data/\"log".as_ref());
        let shown = format!("data/?log/label, data/?log: {path}000");
        assert_eq!(by_name(&format!("{path}/label, {path}: {path}000")), shown);
    }
}
