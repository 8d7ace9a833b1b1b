// Package archives has the simulated stories of erasure-coded archives.
package archives
