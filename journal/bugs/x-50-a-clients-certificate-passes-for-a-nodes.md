# X-50, X-51: The RPC port takes a client's certificate, and any number of strangers

**How it showed.** An independent review signed a client's certificate with the cluster's authority, and every node answered its calls (X-50). With no certificate at all, 19,000 connections that each sent
most of a `ClientHello` of 64 KiB took a query node of 1 GiB to 1,175 MiB, and the log's leader from 73 MiB to 1,047 (X-51).

**Cause.** Only the caller checked for the name that marks a node's certificate. And the gRPC library starts a handshake for every connection that it accepts.

**Fix.** A node accepts its connections itself. It keeps at most 512 unfinished handshakes, closes the oldest to admit another, and passes on only those whose certificates have the name.

**Tests.** `tls::only_holders_of_the_clusters_certificates_get_in`, and `memory.unfinished_handshakes_stay_within_memory`.

**Cost.** A flood can outrun a slow node's handshake, which it must then try again. Connections that are established are not touched. Every node's certificate already had to have the name.
