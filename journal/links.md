# A hospital's link

## Connection limits

The client kept one connection to each server process, so a firewall or proxy that allows 2-4 excluded the site:
the idle connections held every slot, and each retry failed in the same way.

A refused, reset or dropped connection looks the same whether a limit or a failed server causes it.

| Option | Verdict |
|---|---|
| A setting for the limit | Hospitals rarely know it. Not built. |
| Close a connection and try again | Each failed server would cost a warm connection, or a wait for a running transfer. Not built. |
| **Probe: open one more connection to a server that answered recently** | If it succeeds, the server has failed, and the error is raised as before. If it fails too, the limit is the number of connections that work. |

An outage also fails both connections. So the request that lowered the limit restores it if its next attempt fails
as well, and every limit expires. A wrong first version counted attempts in progress as proof that more connections
were allowed, which suppresses the probes for 10 s; it now counts only open connections.

At a limit of 1, a long poll would hold the connection for 5-120 s. It is closed when another request waits, and
repeated after a growing delay, so that two polls cannot starve each other.
