// Package fair decides when requests leave a gateway or an attach, and in what pieces. It has no locks, clocks or I/O,
// and no right answer rests on it. journal/design/overload.md and yielding-to-streams.md say what each rule gains.
//
// A queue in a port or a disk cannot be put in order, and pings wait there too. So requests wait here instead:
//
//   - A client is heavy if it takes all that it can get, and otherwise light. See usage, rhythm, arrears and order.
//   - Each path has a window for either class: the bytes that it carries within a target delay. See window.
//   - A piece is cut only as it leaves, to fit. So none takes long, however narrow the path. See speed and busy.go.
//   - Each piece says whether its client is light and delayed, or even behind. The server passes that on in every answer,
//     and heavy clients everywhere then keep its queues very short. See Board.
//   - Heavy clients that have lately had least go first, and may make longer queues. So they get even shares.
//
// Times are spans since any moment in the past, on the caller's own clock.
package fair
