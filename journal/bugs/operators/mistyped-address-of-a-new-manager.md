# A new manager was recorded at a mistyped address

**Found by** an independent tester (a model), on real processes.

**How it showed.** `managers add` with an address at which nothing listened succeeded, and the manager got a vote.

**Cause.** It answered over the connection that it had made itself, and only members' addresses were checked.

**Fix.** A new manager's address must also be the one in its settings.

**Test.** `TestANewManagerIsGivenNoAddressThatItDenies`.

**Cost.** Another spelling of that address is refused too.
