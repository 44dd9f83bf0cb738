//! A login and its `SET ROLE` are checked against each statement's own snapshot, and again at the commit.

use std::time::Duration;

use futures::TryStreamExt;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, eventually, rows, rows_with_retry, try_rows};

const SETUP: &str = "CREATE TABLE t (k SERIAL PRIMARY KEY); INSERT INTO t VALUES (1);
    CREATE ROLE boss SUPERUSER; CREATE USER ann";

async fn ann(cluster: &Cluster) -> Client {
    connect(&cluster.url(1).replace("silt@", "ann@")).await.unwrap()
}

/// Returns once the node of `ann`'s sessions has heard of it, which ends a session that has the role.
async fn revoke_and_await_the_news(cluster: &Cluster, admin: &Client, role: &str) {
    let witness = ann(cluster).await;
    rows(&witness, &format!("SET ROLE {role}")).await;
    rows(admin, &format!("REVOKE {role} FROM ann")).await;
    let is_ended = |error: &tokio_postgres::Error| error.code().is_some_and(|code| code.code() == "28000");
    eventually("the news", async || try_rows(&witness, "SHOW TIME ZONE").await.err().filter(is_ended)).await;
}

#[tokio::test]
async fn what_was_written_under_a_revoked_role_does_not_commit() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, SETUP).await;
    // A transaction of `silt` names no role to the log.
    for role in ["boss", "silt"] {
        rows(&admin, &format!("GRANT {role} TO ann")).await;
        let ann = ann(&cluster).await;
        rows(&ann, &format!("BEGIN; SET ROLE {role}; DELETE FROM t; ALTER ROLE ann SUPERUSER; RESET ROLE")).await;
        rows(&admin, &format!("REVOKE {role} FROM ann")).await;
        assert_eq!(error_code(&ann, "COMMIT").await, "42501");
        assert_eq!(rows(&admin, "SELECT rolsuper, k FROM pg_roles, t WHERE rolname = 'ann'").await, ["f|1"]);
    }
}

#[tokio::test]
async fn no_statement_runs_as_a_role_that_was_revoked_before_it_began() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, SETUP).await;
    for role in ["boss", "silt"] {
        for (before, sql) in [
            ("", "TABLE t"),
            ("TABLE t; TABLE t; TABLE t", "TABLE t"),
            ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE t", "TABLE t"),
            ("INSERT INTO t VALUES (2)", "TABLE t"),
            ("INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)"),
            ("", "SELECT nextval('t_k_seq')"),
            ("", "COPY t TO STDOUT"),
            ("", "COMMIT; DROP TABLE t"),
            ("", "COMMIT; CHECKPOINT"),
            ("", "COMMIT; ALTER SYSTEM SET folding = off"),
        ] {
            rows(&admin, &format!("GRANT {role} TO ann")).await;
            let ann = ann(&cluster).await;
            rows(&ann, &format!("SET ROLE {role}")).await;
            rows(&ann, &format!("BEGIN; {before}; SAVEPOINT chosen; RESET ROLE")).await;
            revoke_and_await_the_news(&cluster, &admin, role).await;
            // The session takes the news while it does not have the role, so only the statement's own check can refuse it.
            assert_eq!(error_code(&ann, &format!("ROLLBACK TO chosen; {sql}")).await, "42501", "{role}: {sql}");
        }
    }
}

/// On a busy machine, a process's threads go on for a while after the signal has been sent.
async fn stop(pids: &[Pid]) {
    pids.iter().for_each(|&pid| kill(pid, Signal::SIGSTOP).unwrap());
    let is_stopped = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T "))
    };
    let has_stopped = |pid: &Pid| std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_stopped);
    eventually("the nodes to stop", async || pids.iter().all(has_stopped).then_some(())).await;
}

#[tokio::test]
async fn no_statement_runs_as_a_revoked_role_although_its_node_has_yet_to_hear() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, SETUP).await;
    let pid = async |name| Pid::from_raw(cluster.node(name).await.pid.unwrap());
    let (behind, logs) = (pid("query-2").await, [pid("log-1").await, pid("log-2").await, pid("log-3").await]);
    let wake = |pids: &[Pid]| pids.iter().for_each(|&pid| kill(pid, Signal::SIGCONT).unwrap());
    let until_shown = async |state: &str| {
        let shown = async || rows_with_retry(&admin, "SELECT state FROM silt.nodes WHERE name = 'query-2'").await;
        eventually(state, async || (shown().await == [state]).then_some(())).await;
    };
    for (round, sql) in ["TABLE t", "DROP TABLE t", "ALTER SYSTEM SET folding = off"].into_iter().enumerate() {
        until_shown("up").await;
        rows_with_retry(&admin, "GRANT boss TO ann").await;
        let (ann, witness) = (ann(&cluster).await, ann(&cluster).await);
        for session in [&ann, &witness] {
            rows(session, "SET ROLE boss").await;
        }
        stop(&[behind]).await;
        // This answers the poll that the node had open, long before the node is marked down. So it hears of nothing later.
        rows_with_retry(&admin, &format!("CREATE ROLE filler{round}")).await;
        until_shown("down").await;
        rows_with_retry(&admin, "REVOKE boss FROM ann").await;
        stop(&logs).await;
        let resume = async {
            wake(&[behind]);
            // The node still lets the role's sessions be, and has had the time to begin the other's statement.
            for _ in 0..100 {
                rows(&witness, "SHOW TIME ZONE").await;
            }
            wake(&logs);
        };
        assert_eq!(tokio::join!(error_code(&ann, sql), resume).0, "42501", "{sql}");
    }
}

#[tokio::test]
async fn a_session_ends_between_two_statements_of_a_message_if_it_hears_that_its_role_is_revoked() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, &format!("{SETUP}; GRANT boss TO ann")).await;
    let ann = ann(&cluster).await;
    rows(&ann, "SET ROLE boss").await;
    // The first statement cannot end until its rows are read.
    let message = "SELECT n || repeat('x', 1000) FROM generate_series(1, 100000) AS s (n); DROP TABLE t";
    let mut replies = std::pin::pin!(ann.simple_query_raw(message).await.unwrap());
    replies.try_next().await.unwrap();
    revoke_and_await_the_news(&cluster, &admin, "boss").await;
    let error = replies.try_for_each(async |_| Ok(())).await.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("28000"), "{error:?}");
    assert_eq!(rows(&admin, "TABLE t").await, ["1"]);
}

#[tokio::test]
async fn a_node_that_missed_the_first_password_runs_nothing_without_it() {
    const LOGS: [&str; 3] = ["log-1", "log-2", "log-3"];
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, SETUP).await;
    let pid = async |name| Pid::from_raw(cluster.node(name).await.pid.unwrap());
    let (behind, logs) = (pid("query-2").await, [pid(LOGS[0]).await, pid(LOGS[1]).await, pid(LOGS[2]).await]);
    let signal = |pid, signal| kill(pid, signal).unwrap();

    signal(behind, Signal::SIGSTOP);
    // This answers the poll that the node had open, so that it hears of nothing later.
    rows(&admin, "CREATE ROLE filler").await;
    sleep(Duration::from_millis(500)).await;
    rows(&admin, "ALTER ROLE silt PASSWORD 'secret'").await;
    logs.iter().for_each(|&log| signal(log, Signal::SIGSTOP));
    signal(behind, Signal::SIGCONT);

    let url = cluster.url(1);
    let attempts = ["TABLE t", "CREATE USER intruder SUPERUSER", "ALTER SYSTEM SET folding = off"]
        .map(async |sql| try_rows(&connect(&url).await?, sql).await);
    let resume = async {
        sleep(Duration::from_secs(1)).await;
        logs.iter().for_each(|&log| signal(log, Signal::SIGCONT));
    };
    let (outcomes, ()) = tokio::join!(futures::future::join_all(attempts), resume);
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    let owner = connect(&cluster.url(0).replace("silt@", "silt:secret@")).await.unwrap();
    assert_eq!(rows_with_retry(&owner, "SELECT count(*) FROM pg_roles WHERE rolname = 'intruder'").await, ["0"]);
}
