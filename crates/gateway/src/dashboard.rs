//! The dashboard's files. They hold no data of the network, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// The path, content type and text of each file.
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("../dashboard/dashboard.css")),
    ("/dashboard.js", JAVASCRIPT, include_str!("../dashboard/dashboard.js")),
    ("/elements.js", JAVASCRIPT, include_str!("../dashboard/elements.js")),
    ("/heat-map.js", JAVASCRIPT, include_str!("../dashboard/heat-map.js")),
    ("/panels.js", JAVASCRIPT, include_str!("../dashboard/panels.js")),
    ("/seat-map.js", JAVASCRIPT, include_str!("../dashboard/seat-map.js")),
    ("/status.js", JAVASCRIPT, include_str!("../dashboard/status.js")),
    ("/trend.js", JAVASCRIPT, include_str!("../dashboard/trend.js")),
];

pub fn is_dashboard_file(path: &str) -> bool {
    // The page links to the API's description, and a link cannot send a token.
    path == "/openapi.json" || FILES.iter().any(|file| file.0 == path)
}

pub fn add_dashboard_routes(router: Router) -> Router {
    FILES.into_iter().fold(router, |router, (path, content_type, text)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], text)))
    })
}
