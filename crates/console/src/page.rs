//! The page's files, which are built into the binary.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

macro_rules! files {
    ($($path:literal),* $(,)?) => { [$(($path, include_str!(concat!("../page", $path)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "/charts.js",
    "/console.css",
    "/data.js",
    "/editor.js",
    "/elements.js",
    "/icon.svg",
    "/main.js",
    "/overview.js",
    "/queries.js",
    "/server.js",
    "/vendor/codemirror/codemirror.css",
    "/vendor/codemirror/codemirror.js",
    "/vendor/codemirror/sql.js",
    "/vendor/uplot/uPlot.iife.min.js",
    "/vendor/uplot/uPlot.min.css",
];

pub(crate) fn routes(extension: &'static str) -> Router {
    let others = [("/", include_str!("../page/index.html")), ("/extension.js", extension)];
    FILES.iter().copied().chain(others).fold(Router::new(), |router, (path, text)| {
        let kind = match path.rsplit('.').next() {
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        router.route(path, get(([(CONTENT_TYPE, kind)], text)))
    })
}
