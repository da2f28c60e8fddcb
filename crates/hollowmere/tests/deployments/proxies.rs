//! Passwords in URLs, and what proxies, load balancers and web firewalls send and demand.

use axum::{
    Router,
    extract::Request,
    http::StatusCode,
    response::{IntoResponse, Redirect},
};
use tokio::net::TcpListener;

use crate::{founded, guide::Person, http, metric, start, text_at};

const PASSWORD: &str = "made-up-word";
/// `name:made-up-word`, as basic authentication sends it.
const ENCODED: &str = "bmFtZTptYWRlLXVwLXdvcmQ=";

async fn serve(routes: Router) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(axum::serve(listener, routes).into_future());
    format!("http://name:{PASSWORD}@{address}")
}

/// Passes on only requests with the password, a user agent, and a type for their body.
async fn firewall_before(url: String) -> String {
    serve(Router::new().fallback(async move |request: Request| {
        let (head, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
        let has = |name: &str| head.headers.contains_key(name);
        let login = head.headers.get("authorization");
        if login.is_none_or(|it| *it != format!("Basic {ENCODED}"))
            || !has("user-agent")
            || !(body.is_empty() || has("content-type"))
        {
            return StatusCode::FORBIDDEN.into_response();
        }
        match http().request(head.method, format!("{url}{}", head.uri)).body(body).send().await {
            Ok(it) => (it.status(), it.bytes().await.unwrap_or_default()).into_response(),
            Err(_) => StatusCode::BAD_GATEWAY.into_response(),
        }
    }))
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_passes_a_web_firewall_with_a_password_that_nothing_shows() {
    let (home, mut operators) = founded().await;
    start(&mut operators, "exec hollowmere witness").await;
    let mut eve = Person::new(home.path(), "eve");
    eve.set("PRIVATE", firewall_before(operators[0].url.clone()).await);
    eve.run(r#"cp ../ada/founding.json .; sed "s|http.*|$PRIVATE|" ../ada/addresses.txt > addresses.txt"#).await;
    eve.start(r#"exec hollowmere witness --indexes "$PRIVATE, $URL" --log-filter trace"#);
    eve.reaches_phase("following").await;

    let (public, admin) = (&eve.url, format!("http://{}", eve.admin));
    let indexes = text_at(format!("{public}/v1/index")).await;
    assert!(indexes.contains(public), "{indexes}");
    let mut shown = vec![
        indexes,
        text_at(format!("{public}/v1/status")).await,
        text_at(format!("{admin}/status")).await,
        text_at(format!("{admin}/metrics")).await,
        eve.log(),
    ];
    for script in [
        "hollowmere status; hollowmere doctor",
        r#"hollowmere doctor --follow "${PRIVATE/name/wrong}""#,
        r#"HOLLOWMERE_FOLLOW="$PRIVATE" hollowmere witness --help"#,
        r#"hollowmere witness --follow "${PRIVATE#http://}""#,
        r#"echo "follow = '$PRIVATE'" > no-list.toml; hollowmere witness --config no-list.toml"#,
        r#"echo "ada $PRIVATE" > no-port.txt; hollowmere witness --addresses no-port.txt"#,
    ] {
        let (Ok(said) | Err(said)) = eve.attempt(script).await;
        shown.push(said);
    }
    for text in shown {
        assert!(!text.contains(PASSWORD) && !text.contains(ENCODED), "{text}");
    }
}

#[tokio::test]
async fn a_redirect_is_not_followed_and_its_target_is_named() {
    let (_home, operators) = founded().await;
    let (ada, target) = (&operators[0], operators[0].url.replace("http", "https"));
    let moved = serve(Router::new().fallback(Redirect::permanent(&target))).await;
    let named = format!("redirects to {target:?}");
    ada.is_refused(&format!("hollowmere look tick --at {moved}"), &named).await;
    ada.is_refused(&format!("hollowmere doctor --follow {moved}"), &named).await;
}

#[tokio::test]
async fn limits_hold_behind_a_load_balancer_that_adds_ports_and_no_answer_may_be_cached() {
    let (_home, mut operators) = founded().await;
    let limited = "exec hollowmere witness --trust-forwarded-for true --connections-per-address 5";
    start(&mut operators, limited).await;
    let (ada, mut connections) = (&operators[0], Vec::new());
    let mut is_served = async |address: String| {
        let connection = http();
        let request = connection.get(format!("{}/v1/status", ada.url));
        let answer = request.header("x-forwarded-for", address).send().await.unwrap();
        let is_served = answer.status().is_success();
        assert!(!is_served || answer.headers()["cache-control"] == "no-store");
        answer.bytes().await.unwrap();
        connections.push(connection);
        is_served
    };
    let mut served_count = 0;
    for number in 0..12 {
        assert!(is_served(format!("127.1.{number}.1:50000")).await);
        served_count += u32::from(is_served(format!("127.2.0.1:{}", 50_000 + number)).await);
    }
    assert_eq!(served_count, 5);
    assert!(is_served("unknown".into()).await);
    assert_eq!(metric(ada, "bad_forwarded_for_total").await, 1.0);
}
