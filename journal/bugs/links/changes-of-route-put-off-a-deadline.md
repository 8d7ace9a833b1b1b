# Changes of route put off a deadline

**Found** by the project's own simulation, as we ran every test over and over. `TestSeeds/24` failed about one run in a hundred: a reader had neither data nor `EIO` after 21 s.

**Cause.** A fenced gateway had handed its pieces to another, which gives up on each after 2 s. A peer that holds a piece for longer is taken to be serving a queue, and that puts off the deadlines of the whole unit.
A cut between the two had just healed, and their link changed its route every two or three seconds. At each change it sent the calls again, and the peer began its wait anew. The sender saw one hold of 7.5 s.

**Fix.** Only the time since a piece was last sent counts as such proof.

**Test.** `TestWhenAPieceFails`, in the case "sent again before each refusal", fails without the fix. In a build that printed them, 7 of 60 runs of that seed had a request over 16 s old. With the fix none of 70 had.

**Cost.** None on a request's path: only a review of a slow piece looks at it. A real queue behind a route that changes every few seconds earns less time this way, but still has the allowance for queues.

**Wrong guesses.** That the allowance for queues was inflated: it was zero. That the pieces sat in the peer's queue: forwarded ones never queue. That the link had lost the calls: the peer's own times showed no hold that long, and the sender's turn number then gave it away.
