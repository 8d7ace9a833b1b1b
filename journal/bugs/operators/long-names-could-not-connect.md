# A volume with a long name could not become a device

**Found by** an independent tester (a model), by trying the limits of names.

**Cause.** From 80 characters, the path of `attach`'s socket is too long for a socket's address. `attach` works round that, and nbd-client does not.

**Fix.** The device's unit runs in the socket's folder, and gives a relative path.

**Test.** The second volume of `TestWorkstationKeepsItsFiles` has a name of 128 characters.

**Cost.** None. Another program that opens such a socket must do the same.
