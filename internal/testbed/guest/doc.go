// Package guest holds the tests that mount volumes on a real kernel. They boot
// Debian under QEMU's software emulation, install the package, and follow
// docs/deployment.md by running its own blocks. They need the build tag "guest".
//
// The first run builds the guest's disk from this machine's apt sources, and
// keeps it in the user's cache directory. A guest reaches nothing but its test's
// lab. Without Debian or one of the tools, the tests say so and skip.
package guest
