# The scheduler cut requests for a busy processor

## The problem

When a host took processors away, a build stalled for 8 to 10 s where b302a5a5 stalled for 1 to 2, with no fault.
`bench cuts --rows control --iops 6000` on two cores shows it. Switching off only the cutting of requests took that from 349 MiB/s to 451, against b302a5a5's 404.
