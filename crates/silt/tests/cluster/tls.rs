//! A cluster with certificates and a first password, and a node without them.

use std::path::Path;
use std::process::Output;

use rcgen::{CertificateParams, DistinguishedName, DnType, Issuer, KeyPair};
use silt_host::tls::{Certificates, NODE_NAME};
use tokio::process::Command;
use tokio::time::timeout;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use crate::harness::{Cluster, PATIENCE, SILT, psql};

const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python");

async fn run(command: &mut Command) -> Output {
    timeout(PATIENCE, command.kill_on_drop(true).output()).await.expect("the command did not return").unwrap()
}

async fn make_certificates(dir: &Path, name: &str) -> Certificates {
    let output = run(Command::new(SILT).args(["certs", "--name", name, "--dir"]).arg(dir)).await;
    assert!(output.status.success(), "{output:?}");
    Certificates::load(&dir.join(name)).unwrap()
}

/// A certificate that the authority in `dir` has signed for a client, and not for a node.
fn clients_identity(dir: &Path) -> Identity {
    let authority_key = KeyPair::from_pem(&std::fs::read_to_string(dir.join("ca.key")).unwrap()).unwrap();
    let mut authority = CertificateParams::default();
    authority.distinguished_name = DistinguishedName::new();
    authority.distinguished_name.push(DnType::CommonName, "Silt cluster authority");
    let key = KeyPair::generate().unwrap();
    let client = CertificateParams::new(["ann.example.com".to_owned()]).unwrap();
    Identity::from_pem(
        client.signed_by(&key, &Issuer::new(authority, authority_key)).unwrap().pem(),
        key.serialize_pem(),
    )
}

/// Whether the node at `address` gives any gRPC answer to a caller with these settings.
async fn answers(address: &str, tls: Option<ClientTlsConfig>) -> bool {
    let endpoint = match tls {
        Some(tls) => Endpoint::from_shared(format!("https://{address}")).unwrap().tls_config(tls).unwrap(),
        None => Endpoint::from_shared(format!("http://{address}")).unwrap(),
    };
    let request = http::Request::post("/silt/none").body(tonic::body::Body::empty()).unwrap();
    let reply = tower::ServiceExt::oneshot(endpoint.connect_lazy(), request);
    timeout(PATIENCE, reply).await.expect("neither an answer nor a refusal").is_ok()
}

#[tokio::test]
async fn only_holders_of_the_clusters_certificates_get_in() {
    rustls::crypto::aws_lc_rs::default_provider().install_default().ok();
    let folder = tempfile::tempdir().unwrap();
    let (ours, theirs) = (folder.path().join("ours"), folder.path().join("theirs"));
    make_certificates(&ours, "node").await;
    let (later, foreign) = (make_certificates(&ours, "later").await, make_certificates(&theirs, "node").await);
    let password_file = folder.path().join("password");
    std::fs::write(&password_file, "first\n").unwrap();
    let certs = format!("--certs={}", ours.join("node").display());
    let cluster = Cluster::with(&[&certs, &format!("--admin-password-file={}", password_file.display())]).await;

    let trusting =
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&later.authority)).domain_name(NODE_NAME);
    let holding = |it: &Certificates| trusting.clone().identity(Identity::from_pem(&it.node.certificate, &it.node.key));
    for node in cluster.status().await.nodes {
        assert!(answers(&node.rpc, Some(holding(&later))).await, "{}", node.name);
        let client = trusting.clone().identity(clients_identity(&ours));
        for stranger in [None, Some(trusting.clone()), Some(holding(&foreign)), Some(client)] {
            assert!(!answers(&node.rpc, stranger).await, "{}", node.name);
        }
    }

    let client = |authority: &Path, password: &str| {
        let tls =
            format!("sslmode=verify-full channel_binding=require sslrootcert={}", authority.join("ca.crt").display());
        format!("host=127.0.0.1 port={} user=silt password={password} {tls}", cluster.port)
    };
    assert!(psql(&client(&ours, "wrong"), &["SELECT 1"], "").await.unwrap_err().contains("authentication failed"));
    assert!(
        psql(&client(&theirs, "first"), &["SELECT 1"], "").await.unwrap_err().contains("certificate verify failed")
    );

    for (authority, password, gets_in) in [(&ours, "first", true), (&ours, "wrong", false), (&theirs, "first", false)] {
        let mut sql = Command::new(SILT);
        sql.args(["sql", "SELECT 1", &format!("--url=postgresql://silt@127.0.0.1:{}", cluster.port), "--ca"]);
        let output = run(sql.arg(authority.join("ca.crt")).env("PGPASSWORD", password)).await;
        assert_eq!(output.status.success(), gets_in, "{output:?}");
    }

    // These cross every kind of channel: Raft, the delta, folds, tasks, and stages that shuffle.
    let join = "SELECT count(*) FROM t a JOIN t b ON a.n = b.k";
    let commands = [
        "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t SELECT i, i FROM generate_series(1, 5000) g (i)",
        "CHECKPOINT",
        "SET silt.distribute = always",
        join,
        "SET silt.distribute = shuffle",
        join,
    ];
    assert!(psql(&client(&ours, "first"), &commands, "").await.unwrap().ends_with("5000\nSET\n5000"));

    // The result is larger than the socket's buffers, so its end must be flushed out of TLS's own.
    let script = "import psycopg, sys
db = psycopg.connect(sys.argv[1])
print(db.pgconn.ssl_in_use, len(db.execute('SELECT repeat(%s, 4000) FROM t', ['x']).fetchall()))";
    let output = run(Command::new(PYTHON).args(["-c", script, &client(&ours, "first")])).await;
    assert_eq!(String::from_utf8_lossy(&output.stdout), "True 5000\n", "{output:?}");

    // The file gives only the first password.
    psql(&client(&ours, "first"), &["ALTER ROLE silt PASSWORD 'second'"], "").await.unwrap();
    cluster.down().await;
    cluster.up().await;
    assert_eq!(psql(&client(&ours, "second"), &["SELECT count(*) FROM t"], "").await.unwrap(), "5000");
}

#[tokio::test]
async fn a_node_without_certificates_stays_on_loopback() {
    let folder = tempfile::tempdir().unwrap();
    // The address is reserved for documentation, so nothing can listen on it even if the node tries.
    for flag in ["--listen", "--sql-listen", "--http-listen"] {
        let mut node = Command::new(SILT);
        node.args([
            "node",
            "--role=query",
            "--join=127.0.0.1:1",
            "--store=unused",
            flag,
            "192.0.2.1:5500",
            "--data-dir",
        ]);
        node.arg(folder.path()).env("SILT_LISTEN", "127.0.0.1:0");
        let refused = String::from_utf8(run(&mut node).await.stderr).unwrap();
        assert!(refused.contains("--insecure"), "{refused}");
        let tried = String::from_utf8(run(node.env("SILT_INSECURE", "1")).await.stderr).unwrap();
        assert!(tried.contains("cannot listen on 192.0.2.1"), "{tried}");
    }
}
