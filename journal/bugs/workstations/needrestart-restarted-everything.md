# needrestart would restart every node after an upgrade

**Found by** an independent tester (a model), by reading. Nobody has run it.

**Cause.** Where needrestart acts by itself, it restarts each service whose program was replaced. That is every node at once, and every `attach`, which unmounts its volume.

**Fix.** The package ships an exception for `causeway-*`.

**Test.** `TestPackages` has Perl read the file from the package, as needrestart does. needrestart itself was not run.

**Cost.** None. The tarball has no `/etc`, so it lacks the file.
