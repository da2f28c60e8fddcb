//! The game's page: the one that this program carries, or the files in a folder.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use anyhow::{Context, ensure};
use axum::{
    Router,
    http::{
        HeaderMap, StatusCode, Uri,
        header::{
            ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, VARY,
            X_CONTENT_TYPE_OPTIONS,
        },
    },
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;

use crate::Program;

/// As `build.rs` found or built it.
const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/page.rs"));

const NOT_BUILT: &str = "This build of Hollowmere was made without the page. \
    `cargo xtask build` makes one with it, and so does `cargo install --git` if npm is installed.\n";
const NOT_GIVEN: &str = "This game's page is not served here. \
    The setting `page` names its folder.\n";

const INDEX: &str = "/index.html";
/// A node keeps the whole page in memory.
const FOLDER_BYTES_MAX: u64 = 64 << 20;

pub struct Page {
    /// By their paths, each of which begins with a slash.
    files: BTreeMap<String, Bytes>,
    /// A bundler has put a hash of its contents into each asset's name. Nobody knows that of a folder.
    is_bundled: bool,
}

pub fn routes() -> Router {
    if FILES.is_empty() { Router::new().route("/", get(NOT_BUILT)) } else { serve(FILES) }
}

/// Serves each file under its path, and `/index.html` as `/`. A file under `/assets/` is cached for
/// good, and one that ends in `.gz` is the compressed form of another.
pub fn serve(files: &'static [(&str, &[u8])]) -> Router {
    let files = files.iter().map(|&(path, bytes)| (path.into(), bytes.into())).collect();
    Page { files, is_bundled: true }.routes()
}

/// The page in `folder`, or else the program's own if the world is of the program's game.
pub fn choose(program: Program, game: &str, folder: Option<&Path>) -> anyhow::Result<Router> {
    Ok(match folder {
        Some(folder) => Page::read(folder)?.routes(),
        None if game == program.game.name() => (program.page)(),
        None => Router::new().route("/", get(NOT_GIVEN)),
    })
}

impl Page {
    /// Leaves out links and names that begin with a dot, which may lead to what is not meant for players.
    pub fn read(folder: &Path) -> anyhow::Result<Self> {
        let mut page = Self { files: BTreeMap::new(), is_bundled: false };
        let read = match folder.join(&INDEX[1..]).symlink_metadata() {
            Ok(about) if about.is_file() => page.add(folder, "", &mut { FOLDER_BYTES_MAX }),
            Ok(about) if about.is_symlink() => Err(anyhow::anyhow!(
                "its index.html is a link, and links are not served; copy the files"
            )),
            _ => Err(anyhow::anyhow!("it has no index.html")),
        };
        read.map(|()| page)
            .with_context(|| format!("cannot serve {} as the page", folder.display()))
    }

    fn add(&mut self, folder: &Path, route: &str, room: &mut u64) -> anyhow::Result<()> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let (name, about) = (entry.file_name().display().to_string(), entry.metadata()?);
            if name.starts_with('.') || !(about.is_dir() || about.is_file()) {
                continue;
            }
            let path = format!("{route}/{name}");
            let is_plain =
                name.bytes().all(|it| it.is_ascii_alphanumeric() || b"._-@~".contains(&it));
            ensure!(is_plain, "rename {path:?}: a name may have letters, digits and . _ - @ ~");
            ensure!(!["/v1", "/dev"].contains(&&*path), "rename {path}, which is the API's");
            if about.is_dir() {
                self.add(&entry.path(), &path, room)?;
            } else {
                *room = room.checked_sub(about.len()).context("it has over 64 MiB")?;
                self.files.insert(path, fs::read(entry.path())?.into());
            }
        }
        Ok(())
    }

    fn routes(self) -> Router {
        let (page, mut routes) = (Arc::new(self), Router::new());
        let is_twin =
            |path: &str| path.strip_suffix(".gz").is_some_and(|it| page.files.contains_key(it));
        let paths = page.files.keys().map(String::as_str);
        let paths = paths.filter(|&path| !(is_twin(path) || page.is_bundled && path == INDEX));
        for route in paths.chain(page.files.contains_key(INDEX).then_some("/")) {
            let page = page.clone();
            let answer =
                move |uri: Uri, request: HeaderMap| async move { page.answer(&uri, &request) };
            routes = routes.route(route, get(answer));
        }
        routes
    }

    pub fn answer(&self, uri: &Uri, request: &HeaderMap) -> Response {
        let path = if uri.path() == "/" { INDEX } else { uri.path() };
        let Some(bytes) = self.files.get(path) else {
            return StatusCode::NOT_FOUND.into_response();
        };
        let is_hashed = self.is_bundled && path.starts_with("/assets/");
        let cache = if is_hashed { "max-age=31536000, immutable" } else { "no-cache" };
        let kind = mime_guess::from_path(path).first_raw().unwrap_or("application/octet-stream");
        let headers = [
            (CONTENT_TYPE, kind),
            (CACHE_CONTROL, cache),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (VARY, "accept-encoding"),
        ];
        // The bundler has compressed the files, so that a request costs the witness no processor time.
        match self.files.get(&format!("{path}.gz")).filter(|_| accepts_gzip(request)) {
            Some(small) => (headers, [(CONTENT_ENCODING, "gzip")], small.clone()).into_response(),
            None => (headers, bytes.clone()).into_response(),
        }
    }
}

fn accepts_gzip(request: &HeaderMap) -> bool {
    let accepted = request.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    accepted.unwrap_or_default().split(',').any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, ""));
        let weight = weight.trim().strip_prefix("q=").and_then(|weight| weight.parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_file_of_a_folder_is_served_and_none_is_cached_for_good() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join("assets")).unwrap();
        let files = ["assets/game.js", "level.json.gz", "index.html"];
        files.iter().for_each(|file| fs::write(folder.path().join(file), file).unwrap());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(
            axum::serve(listener, Page::read(folder.path()).unwrap().routes()).into_future(),
        );
        let client =
            crate::remote::http_client(hollowmere_network::Resolver::system(), false).unwrap();
        for file in files {
            let answer = client.get(format!("http://{address}/{file}")).send().await.unwrap();
            assert_eq!(answer.error_for_status_ref().unwrap().headers()[CACHE_CONTROL], "no-cache");
            assert_eq!(answer.text().await.unwrap(), file);
        }

        let index = folder.path().join("index.html");
        fs::remove_file(&index).unwrap();
        std::os::unix::fs::symlink("level.json.gz", index).unwrap();
        assert!(format!("{:#}", Page::read(folder.path()).err().unwrap()).contains("is a link"));
    }

    #[test]
    fn a_folder_shows_no_hidden_file_or_link_and_no_name_can_break_the_routes() {
        let home = tempfile::tempdir().unwrap();
        let (folder, secret) = (home.path().join("page"), home.path().join("witness.key"));
        let refusal = || format!("{:#}", Page::read(&folder).err().unwrap());
        fs::create_dir_all(folder.join("art")).unwrap();
        assert!(refusal().contains("no index.html"));

        for file in
            [&secret, &folder.join("index.html"), &folder.join(".env"), &folder.join("art/a.png")]
        {
            fs::write(file, "x").unwrap();
        }
        std::os::unix::fs::symlink(&secret, folder.join("key")).unwrap();
        std::os::unix::fs::symlink(home.path(), folder.join("home")).unwrap();
        assert_eq!(
            Vec::from_iter(Page::read(&folder).unwrap().files.keys()),
            ["/art/a.png", INDEX]
        );

        for (name, length, why) in
            [("{id}", 0, "rename"), ("v1", 0, "the API's"), ("film", FOLDER_BYTES_MAX, "64 MiB")]
        {
            fs::File::create(folder.join(name)).unwrap().set_len(length).unwrap();
            assert!(refusal().contains(why), "{}", refusal());
            fs::remove_file(folder.join(name)).unwrap();
        }
    }
}
