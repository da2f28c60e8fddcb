//! The game's page, as it was in `web/dist` when this program was built.

use axum::{
    Router,
    http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS},
    routing::get,
};

const FILES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/page.rs"));

const NOT_BUILT: &str = "This build of Hollowmere was made without the page. \
    `cargo xtask build` makes one with it.\n";

pub fn routes() -> Router {
    let mut routes = Router::new();
    for &(path, bytes) in FILES {
        // The bundler puts a hash of its contents in each asset's name.
        let cache =
            if path.starts_with("/assets/") { "max-age=31536000, immutable" } else { "no-cache" };
        let kind = mime_guess::from_path(path).first_raw().unwrap_or("application/octet-stream");
        let headers =
            [(CONTENT_TYPE, kind), (CACHE_CONTROL, cache), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
        let route = if path == "/index.html" { "/" } else { path };
        routes = routes.route(route, get((headers, bytes)));
    }
    if FILES.is_empty() { routes.route("/", get(NOT_BUILT)) } else { routes }
}
