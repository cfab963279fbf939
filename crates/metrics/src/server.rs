//! The HTTP side.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{io, net, thread};

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

use crate::{OPEN_METRICS, Subject, render};

/// One more closes the oldest, so that idle connections cannot lock a health check out.
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_LIFE: Duration = Duration::from_secs(10);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

const PLAIN: &str = "text/plain; charset=utf-8";

/// Answers on `listener` for the rest of the process's life.
pub fn serve(listener: net::TcpListener, subject: impl Subject) -> io::Result<()> {
    Endpoint::start(listener, subject).map(std::mem::forget)
}

/// A port that answers `/metrics`, `/health` and `/ready`. Dropping this closes it.
#[derive(Debug)]
#[must_use = "dropping an endpoint closes its port"]
pub struct Endpoint {
    /// The thread ends when its sender goes.
    running: Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>,
}

impl Endpoint {
    pub fn start(listener: net::TcpListener, subject: impl Subject) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        // The caller may be in a runtime of its own, so this one only ever runs on its own thread.
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        runtime.spawn(accept(listener, Arc::new(subject)));
        let (open, closed) = oneshot::channel();
        let run = move || _ = runtime.block_on(closed);
        let thread = thread::Builder::new().name("hotshard-metrics".to_owned()).spawn(run)?;
        Ok(Self { running: Some((open, thread)) })
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        if let Some((open, thread)) = self.running.take() {
            drop(open);
            // A panic there was reported when it happened.
            let _ = thread.join();
        }
    }
}

async fn accept(listener: TcpListener, subject: Arc<dyn Subject>) {
    let mut open: Vec<AbortHandle> = Vec::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        open.retain(|task| !task.is_finished());
        if open.len() == MAX_CONNECTIONS {
            open.remove(0).abort();
        }
        open.push(tokio::spawn(converse(stream, subject.clone())).abort_handle());
    }
}

async fn converse(stream: TcpStream, subject: Arc<dyn Subject>) {
    let service =
        service_fn(|request| async { Ok::<_, Infallible>(answer(request, &*subject).await) });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    // However a scraper's connection ends, there is nobody to tell.
    let _ = tokio::time::timeout(CONNECTION_LIFE, connection).await;
}

async fn answer<Body>(request: Request<Body>, subject: &dyn Subject) -> Response<String> {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return response(StatusCode::METHOD_NOT_ALLOWED, PLAIN, "use GET\n");
    }
    match request.uri().path() {
        "/health" => verdict(subject.health()),
        "/ready" => verdict(subject.readiness().await),
        "/metrics" => response(StatusCode::OK, OPEN_METRICS, render(subject)),
        _ => response(StatusCode::NOT_FOUND, PLAIN, "try /metrics, /health or /ready\n"),
    }
}

fn verdict(verdict: Result<(), String>) -> Response<String> {
    match verdict {
        Ok(()) => response(StatusCode::OK, PLAIN, "ok\n"),
        Err(reason) => response(StatusCode::SERVICE_UNAVAILABLE, PLAIN, reason + "\n"),
    }
}

fn response(status: StatusCode, kind: &'static str, body: impl Into<String>) -> Response<String> {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    response
}

#[cfg(test)]
mod tests {
    use hotshard_cluster::http_get;

    use super::*;
    use crate::{Histogram, Samples};

    struct Unwell;

    impl Subject for Unwell {
        fn health(&self) -> Result<(), String> {
            Err("still joining".to_owned())
        }

        fn measure(&self, samples: &mut Samples) {
            samples.counter("writes", "Writes", 7);
            samples.gauges("used", "Use", "server", [("a\"b\nc".to_owned(), 0.5)]);
            let times = Histogram::default();
            [25, 26, 3_000_000]
                .map(Duration::from_micros)
                .into_iter()
                .for_each(|it| times.record(it));
            samples.histogram("wait_seconds", "Waits", &times);
        }
    }

    fn start() -> net::SocketAddr {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve(listener, Unwell).unwrap();
        address
    }

    #[test]
    fn metrics_are_prefixed_and_labels_escaped() {
        let (code, page) = http_get(start(), "/metrics").unwrap();
        assert_eq!(code, 200);
        let used = r#"hotshard_used{server="a\"b\nc"} 0.5"#;
        for line in ["hotshard_healthy 0.0", "hotshard_writes_total 7", used, "# EOF"] {
            assert!(page.lines().any(|found| found == line), "{line} is not in:\n{page}");
        }
    }

    #[test]
    fn a_histogram_counts_each_time_under_every_bound_that_it_meets() {
        let page = render(&Unwell);
        let buckets = [("0.000025", 1), ("0.00005", 2), ("2.0", 2), ("+Inf", 3)];
        let buckets = buckets.map(|(bound, count)| format!("bucket{{le=\"{bound}\"}} {count}"));
        for end in buckets.iter().map(String::as_str).chain(["sum 3.000051", "count 3"]) {
            assert!(page.contains(&format!("hotshard_wait_seconds_{end}\n")), "{end}:\n{page}");
        }
    }

    #[test]
    fn an_endpoint_starts_and_frees_its_port_within_the_callers_runtime() {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let endpoint = Endpoint::start(listener, Unwell).unwrap();
            assert_eq!(http_get(address, "/health").unwrap().0, 503);
            drop(endpoint);
        });
        net::TcpListener::bind(address).unwrap();
    }

    #[test]
    fn health_gives_its_reason_even_behind_many_idle_connections() {
        let address = start();
        let connect = |_| net::TcpStream::connect(address).unwrap();
        let _idle: Vec<_> = (0..MAX_CONNECTIONS + 10).map(connect).collect();
        assert_eq!(http_get(address, "/health").unwrap(), (503, "still joining\n".to_owned()));
        assert_eq!(http_get(address, "/other").unwrap().0, 404);
    }
}
