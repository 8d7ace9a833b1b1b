// Package e2e holds the tests that run the causeway binary as real processes,
// on real sockets and disks, with real packet drops and unmodified NBD clients.
//
// Each test has a lab of its own. A test that needs qemu, fio, libnbd, nsenter
// or user namespaces says so and skips where they are missing.
package e2e
