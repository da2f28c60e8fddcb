//! The system's own list of disks. A node that has no note of its disks can learn only there that one is away.

use std::path::{Path, PathBuf};

use super::way::{Way, above, end_of};

pub const FILE: &str = "/etc/fstab";

/// A mount point above the folder that this list names, and that has no disk now.
pub fn bare_point_above(folder: &Path, list: &str) -> Option<PathBuf> {
    let lines = list.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points = lines.filter_map(|line| line.split_whitespace().nth(1));
    let points = points.filter(|it| it.starts_with('/')).map(|it| it.replace("\\040", " "));
    let above = above(folder);
    // Only a point on the way is looked at, since any other may be a mount that hangs.
    let named = std::path::absolute(folder).unwrap_or_default();
    let on_the_way =
        points.map(PathBuf::from).filter(|it| above.contains(it) || named.starts_with(it));
    let is_bare = |point: &PathBuf| Way::to(point).at(point).is_none_or(|it| !it.is_mount_point);
    on_the_way.map(|it| end_of(&it)).find(is_bare)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_listed_point_above_the_folder_counts_and_only_while_it_is_bare() {
        let home = tempfile::tempdir().unwrap();
        let point = home.path().canonicalize().unwrap().join("a disk");
        let (log, listed) = (point.join("log"), point.display().to_string().replace(' ', "\\040"));
        let others =
            format!("UUID=1 / ext4 rw 0 1\n # a {listed} xfs\nb {listed}s xfs\nc none swap\n");
        assert_eq!(bare_point_above(&log, &others), None);
        let all = format!("{others}/dev/d\t{listed}/ xfs nofail 0 2");
        assert_eq!(bare_point_above(&log, &all), Some(point));
    }
}
