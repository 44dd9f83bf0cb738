# The console is a client

**The problem.** The console must have the logins and rights of SQL, and an open cluster asks no password on loopback, where any page in a browser can send requests.

| how it reaches SQL | verdict |
|---|---|
| It calls the engine itself | No. Logins, limits, transactions and the history would all be written twice. |
| It connects to the node's SQL port | No. Every visitor would come from loopback, and so need no password while the cluster is open. |
| The browser speaks the protocol over a WebSocket | No. That is a driver and SCRAM in JavaScript, though sessions would last. |
| A driver, on a stream within the process that carries the visitor's address | Chosen. The login is the very same code. |

Each request logs in anew, so there is no cookie to steal or to ride on, and a changed password holds at once. The price is that the editor keeps no session between runs.

A check of `Origin` is not enough, since a site can point its own name at 127.0.0.1, and then is the origin. So without TLS the `Host` must be a number, `localhost` or the node's own name.

The buttons that kill nodes are not in any node. `silt demo` serves the same page from its own process, with one more script, so that it outlives whichever node is killed.

## One gesture acts once

A double click on Run wrote a row twice, since the first run had ended before the second click. One on Terminate hit the session that had moved under the pointer.
Disabling a button while it acts, which the page already did, helps with neither. A delay would only guess the user's speed. The browser itself counts the clicks of one gesture, and marks a key that is held,
so one listener drops those for every button. The tests send the count, and so do not depend on timing.

An error names its line if the server gives a position, and otherwise its statement's number. No test yet runs over a certificate that the browser trusts.
