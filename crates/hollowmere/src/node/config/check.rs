//! Settings that parse, but would not do what their author meant.

use std::path::Path;

use anyhow::{Context, ensure};

use super::Config;
use crate::{admin::SecretUrl, remote};

impl Config {
    pub fn refuse_an_index_on_a_witness(&self) -> anyhow::Result<()> {
        ensure!(
            self.key.is_none() || self.index_hours == 0,
            "an index would compete with this witness's votes for the disk; set `index_hours` on \
             a follower, and name that in `indexes`"
        );
        Ok(())
    }

    pub(super) fn check(mut self) -> anyhow::Result<Self> {
        for (key, folder) in [
            ("log_folder", &*self.log_folder),
            ("state_folder", &self.state_folder),
            ("mark_folder", &self.mark_folder),
            ("index_folder", &self.index_folder),
        ] {
            check_folder(key, folder, &self.home)?;
        }
        if let Some(folder) = self.archive_folder() {
            check_folder("archive", folder, &self.home)?;
        }
        if let Some(Ok(page)) = self.page.as_ref().map(|folder| folder.canonicalize()) {
            let home = self.home.join(".");
            let own = [&home, &self.log_folder].into_iter().chain(&self.key);
            ensure!(
                !own.flat_map(|path| path.canonicalize()).any(|path| path.starts_with(&page)),
                "`page` would show this node's own files to anyone; give the page a folder of its own"
            );
        }
        for (key, urls) in [
            ("follow", &mut self.follow),
            ("indexes", &mut self.indexes),
            ("sentries", &mut self.sentries),
            ("relays", &mut self.relays),
        ] {
            // A list in a variable may be empty, or have spaces after its commas.
            let given = urls.iter().map(|url| url.trim()).filter(|url| !url.is_empty());
            *urls = given.map(Into::into).collect();
            let checked = urls.iter().try_for_each(|url| remote::check_url(url));
            checked.with_context(|| format!("in `{key}`"))?;
        }
        ensure!(
            self.sentries.is_empty() || self.key.is_some(),
            "only a witness has `sentries`; a follower becomes one with `sentry_for`"
        );
        ensure!(
            self.sentry_for.is_none() || self.key.is_none() && self.follow.is_empty(),
            "a sentry follows its witness alone, so leave out `key` and `follow`, or `sentry_for`"
        );
        ensure!(
            self.relays.is_empty() || self.key.is_some(),
            "only a witness has `relays`; a relay names its witness with `relay_for`"
        );
        ensure!(
            self.relay_for.is_none() || self.key.is_none() && self.sentry_for.is_none(),
            "a relay has no key and is no sentry, so leave out `key` and `sentry_for`, or `relay_for`"
        );
        ensure!(
            !self.relays.iter().any(|url| self.sentries.contains(url)),
            "a URL is in both `relays` and `sentries`; keep it where it says what runs there"
        );
        self.notify_url = self.notify_url.map(SecretUrl::check).transpose()?.flatten();
        ensure!(
            self.notify_url.is_none() || self.relay_for.is_none(),
            "a relay posts no notices; set `notify_url` on its witness"
        );
        for (key, limit) in serde_json::json!(self.limits).as_object().into_iter().flatten() {
            ensure!(
                *limit != 0 || key == "joins_per_site",
                "`{key}` is 0, which would allow nothing; for no limit, write a large number"
            );
        }
        Ok(self)
    }
}

/// A missing folder is made, so a mistake here would quietly put the data on another disk.
fn check_folder(key: &str, folder: &Path, home: &Path) -> anyhow::Result<()> {
    let written = folder.strip_prefix(home).unwrap_or(folder);
    let text = written.to_string_lossy();
    ensure!(
        !text.starts_with('~') && !text.contains('$'),
        "`{key}` is {text:?}, but ~ and $VARIABLE are not expanded here; write the whole path"
    );
    ensure!(
        !text.starts_with(['"', '\'']) && text.trim() == text,
        "`{key}` is {text:?}; leave out the quotes or spaces around the path"
    );
    ensure!(
        !text.split('/').next().is_some_and(|first| first.contains(':')),
        "`{key}` looks like a URL; name a folder, or for `archive` s3://BUCKET/PREFIX"
    );
    Ok(())
}
