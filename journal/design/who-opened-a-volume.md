# Who opened which volume

After a leak, a studio asks who has had the film. In a trial a reader copied a whole volume and left no trace: only owners reach the managers' log.

| option | result |
|---|---|
| An entry in the managers' log | A reader would need a leader, and a farm's start would be thousands of commits. The managers keep only 20,000 decisions. |
| A line when a client negotiates an export | A mere listing negotiates every export, and an `attach` that has been altered need announce nothing. |
| **Each gateway logs by the requests that it gets** | Chosen. One line before a client's first request, and one with its bytes when it has left. |

An `attach` sends requests to any gateway, and tells none of its end. So it is logged by its credential at each, and counts as closed after five idle minutes.

This is a record for an operator who ships the logs. It is no proof: a node drops lines rather than wait for its standard error, and a gateway that is killed
writes no closing line. A read of a clone names only the clone.
