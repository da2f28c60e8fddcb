//! The game's page, as it was in `web/dist` when this program was built.

use axum::{
    Router,
    http::{
        HeaderMap,
        header::{
            ACCEPT_ENCODING, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_TYPE, VARY,
            X_CONTENT_TYPE_OPTIONS,
        },
    },
    response::IntoResponse,
    routing::get,
};

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/page.rs"));

const NOT_BUILT: &str = "This build of Hollowmere was made without the page. \
    `cargo xtask build` makes one with it.\n";

pub fn routes() -> Router {
    if FILES.is_empty() { Router::new().route("/", get(NOT_BUILT)) } else { serve(FILES) }
}

/// Serves each file under its path, and `/index.html` as `/`. A file under `/assets/` is cached for
/// good, and one that ends in `.gz` is the compressed form of another.
pub fn serve(files: &'static [(&str, &[u8])]) -> Router {
    let mut routes = Router::new();
    for &(path, bytes) in files.iter().filter(|(path, _)| !path.ends_with(".gz")) {
        // The bundler puts a hash of its contents in each asset's name.
        let cache =
            if path.starts_with("/assets/") { "max-age=31536000, immutable" } else { "no-cache" };
        let kind = mime_guess::from_path(path).first_raw().unwrap_or("application/octet-stream");
        let headers = [
            (CONTENT_TYPE, kind),
            (CACHE_CONTROL, cache),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (VARY, "accept-encoding"),
        ];
        let route = if path == "/index.html" { "/" } else { path };
        // The bundler has compressed the files, so that a request costs the witness no processor time.
        let gzipped = files.iter().find(|(other, _)| other.strip_suffix(".gz") == Some(path));
        let answer = move |request: HeaderMap| async move {
            match gzipped.filter(|_| accepts_gzip(&request)) {
                Some(&(_, small)) => (headers, [(CONTENT_ENCODING, "gzip")], small).into_response(),
                None => (headers, bytes).into_response(),
            }
        };
        routes = routes.route(route, get(answer));
    }
    routes
}

fn accepts_gzip(request: &HeaderMap) -> bool {
    let accepted = request.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok());
    accepted.unwrap_or_default().split(',').any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, ""));
        let weight = weight.trim().strip_prefix("q=").and_then(|weight| weight.parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case("gzip") && weight != Some(0.0)
    })
}
